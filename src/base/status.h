#pragma once

#include <fmt/core.h>

#include <utility>

#include "absl/status/status.h"
#include "absl/status/statusor.h"

// Returns the absl::Status `expression` from the enclosing function unless it is OK.
#define RETURN_IF_ERROR(expression)                                     \
  do {                                                                  \
    if (absl::Status macro_status = (expression); !macro_status.ok()) { \
      return macro_status;                                              \
    }                                                                   \
  } while (false)

#define SHARDNAT_JOIN_TOKENS(left, right) left##right
#define SHARDNAT_RESULT_NAME(line) SHARDNAT_JOIN_TOKENS(macro_result_, line)

// Assigns the value of the absl::StatusOr `expression` to `target`, or returns its error.
// NOLINTBEGIN(bugprone-macro-parentheses): `target` may be a declaration.
#define ASSIGN_OR_RETURN(target, expression)                \
  auto SHARDNAT_RESULT_NAME(__LINE__) = (expression);       \
  RETURN_IF_ERROR(SHARDNAT_RESULT_NAME(__LINE__).status()); \
  target = *std::move(SHARDNAT_RESULT_NAME(__LINE__))
// NOLINTEND(bugprone-macro-parentheses)

namespace shardnat {

template <typename... Arguments>
absl::Status MakeError(absl::StatusCode code, fmt::format_string<Arguments...> format,
                       Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

template <typename... Arguments>
absl::Status MakeInvalidArgument(fmt::format_string<Arguments...> format,
                                 Arguments&&... arguments) {
  return MakeError(absl::StatusCode::kInvalidArgument, format,
                   std::forward<Arguments>(arguments)...);
}

template <typename... Arguments>
absl::Status MakeFailedPrecondition(fmt::format_string<Arguments...> format,
                                    Arguments&&... arguments) {
  return MakeError(absl::StatusCode::kFailedPrecondition, format,
                   std::forward<Arguments>(arguments)...);
}

}  // namespace shardnat

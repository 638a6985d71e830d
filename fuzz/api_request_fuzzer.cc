// The routing and the checks of an API request: "METHOD\nPATH\nQUERY\nBODY".

#include "absl/strings/str_split.h"
#include "api/route.h"
#include "base/check.h"
#include "operations/session_pages.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  namespace api = shardnat::api;
  std::vector<std::string> parts =
      absl::StrSplit(std::string(data, data + size), absl::MaxSplits('\n', 3));
  parts.resize(4);
  const shardnat::admin::HttpRequest request{
      .method = parts[0], .path = parts[1], .query = parts[2], .body = parts[3]};
  if (const api::Route* route = api::FindRoute(request)) {
    const auto arguments = ParseArguments(*route, request);
    SHARDNAT_CHECK(arguments.ok() || absl::IsInvalidArgument(arguments.status()));
  }
  shardnat::operations::ParseSessionCursor(request.query).IgnoreError();
  return 0;
}

// The routing and the checks of an API request, and the parsers of its values. The first byte picks
// a route. The rest is lines: the body, the path's parameter, and one for each parameter of the
// query, whose first byte picks its name. Random bytes would never spell a route.

#include "absl/strings/str_split.h"
#include "api/route.h"
#include "base/check.h"
#include "operations/policy.h"
#include "operations/session_history.h"
#include "operations/session_pages.h"
#include "operations/usage.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  namespace api = shardnat::api;
  namespace operations = shardnat::operations;
  if (size == 0) return 0;
  const api::Route& chosen = api::ListRoutes()[data[0] % api::ListRoutes().size()];
  std::vector<std::string> lines = absl::StrSplit(std::string(data + 1, data + size), '\n');
  lines.resize(std::max<size_t>(lines.size(), 2));
  shardnat::admin::HttpRequest request{
      .method = chosen.method, .path = chosen.path, .body = lines[0]};
  if (const size_t start = request.path.find('{'); start != std::string::npos) {
    request.path.replace(start, request.path.find('}') + 1 - start, lines[1]);
  }
  for (const std::string& line : std::span(lines).subspan(2)) {
    if (line.empty()) continue;
    const size_t index = static_cast<uint8_t>(line[0]);
    request.query += "&" +
                     (index < chosen.parameters.size() ? chosen.parameters[index].name + "=" : "") +
                     line.substr(1);
  }
  // A field's name in the body is written as a control character.
  for (size_t index = 0; chosen.body != nullptr && index < chosen.body->fields.size(); ++index) {
    const size_t offset = request.body.find(static_cast<char>(index + 16));
    if (offset != std::string::npos)
      request.body.replace(offset, 1, '"' + chosen.body->fields[index].name + "\":");
  }
  if (const api::Route* route = api::FindRoute(request)) {
    const auto arguments = ParseArguments(*route, request);
    SHARDNAT_CHECK(arguments.ok() || absl::IsInvalidArgument(arguments.status()));
  }
  operations::ParseSessionCursor(lines[1]).IgnoreError();
  operations::ParseHistoryCursor(lines[1]).IgnoreError();
  operations::ParseUsageCursor(lines[1]).IgnoreError();
  operations::ParseEndMinute(lines[1]).IgnoreError();
  operations::ParseRulePrefix(lines[1]).IgnoreError();
  return 0;
}

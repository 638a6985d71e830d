#include "api/route.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "api/tokens.h"
#include "base/random.h"

namespace shardnat::api {
namespace {

using nlohmann::json;

absl::StatusOr<json> ParseRequest(const admin::HttpRequest& request) {
  const Route* route = FindRoute(request);
  if (route == nullptr) return absl::NotFoundError("no route");
  return ParseArguments(*route, request);
}

TEST(RouteTest, TenantsTokenReachesOnlyReadsThatItsTenantRestricts) {
  const store::TokenRecord token{.scopes = {std::string(kAdminScope)}, .tenant = TenantId{7}};
  for (const Route& route : ListRoutes()) {
    if (!CheckRouteAccess(token, route).ok()) continue;
    EXPECT_EQ(route.method, "GET") << route.name;
    EXPECT_EQ(std::ranges::count(route.parameters, "tenant", &Field::name), 1) << route.name;
  }
  json arguments = json::object();
  EXPECT_TRUE(RestrictToTenant(token, arguments).ok());
  EXPECT_EQ(arguments, json({{"tenant", 7}}));
  arguments["tenant"] = 8;
  EXPECT_TRUE(absl::IsPermissionDenied(RestrictToTenant(token, arguments)));
}

TEST(RouteTest, NoFieldOfABodyCanReplaceAParameter) {
  for (const Route& route : ListRoutes()) {
    if (route.body == nullptr) continue;
    for (const Field& field : route.body->fields) {
      EXPECT_EQ(std::ranges::count(route.parameters, field.name, &Field::name), 0) << route.name;
    }
  }
}

TEST(RouteTest, DecodesParametersAndRefusesRepeatedOnes) {
  admin::HttpRequest request{
      .method = "GET", .path = "/v1/sessions", .query = "public=1.2.3.4%3A5&%6cimit=7"};
  EXPECT_EQ(ParseRequest(request).value(), json({{"public", "1.2.3.4:5"}, {"limit", 7}}));
  request = {.method = "GET", .path = "/v1/tenants/1", .query = "tenant=2"};
  EXPECT_TRUE(absl::IsInvalidArgument(ParseRequest(request).status()));
}

TEST(RouteTest, BodyMayHaveAByteOrderMarkAndCrlf) {
  const admin::HttpRequest request{
      .method = "PUT", .path = "/v1/tenants/1", .body = "\xef\xbb\xbf{\r\n\"session_cap\": 5}\r\n"};
  EXPECT_EQ(ParseRequest(request).value(), json({{"tenant", 1}, {"session_cap", 5}}));
}

TEST(RouteTest, MutatedRequestIsRefusedOrHasArgumentsOfTheDeclaredTypes) {
  constexpr std::string_view kAlphabet = "0123456789-.e\"{}[],:%&= nx";
  Random random(1);
  int accepted_count = 0;
  for (int iteration = 0; iteration < 20'000; ++iteration) {
    admin::HttpRequest request{
        .method = "PUT",
        .path = "/v1/vms/12",
        .body = R"({"tenant":4294967290,"address":"a","host":"h","device":"d"})"};
    for (uint64_t count = random.DrawBelow(3); count > 0; --count) {
      std::string& text = random.DrawBelow(4) == 0 ? request.path : request.body;
      text.replace(random.DrawBelow(text.size()), random.DrawBelow(2), 1,
                   kAlphabet[random.DrawBelow(kAlphabet.size())]);
    }
    const absl::StatusOr<json> arguments = ParseRequest(request);
    if (!arguments.ok()) continue;
    ++accepted_count;
    ASSERT_EQ(arguments->size(), 5);
    ASSERT_TRUE(arguments->at("id").is_number_unsigned() && arguments->at("host").is_string());
    ASSERT_TRUE(arguments->at("tenant").is_number_unsigned() &&
                arguments->at("tenant") <= UINT32_MAX);
  }
  EXPECT_GT(accepted_count, 7'000);
}

}  // namespace
}  // namespace shardnat::api

// Derives the OpenAPI file from the table of routes.

#include "absl/strings/ascii.h"
#include "api/route.h"

namespace shardnat::api {
namespace {

using nlohmann::json;

json DescribeSchema(const Schema& schema, json& components);

json DescribeType(const Field& field, json& components) {
  switch (field.type) {
    case Type::kString:
      return {{"type", "string"}};
    case Type::kBoolean:
      return {{"type", "boolean"}};
    case Type::kStrings:
      return {{"type", "array"}, {"items", {{"type", "string"}}}};
    case Type::kCounters:
      return {{"type", "object"},
              {"additionalProperties", {{"type", "integer"}, {"format", "int64"}}}};
    case Type::kObjects:
      return {{"type", "array"}, {"items", DescribeSchema(*field.items, components)}};
    case Type::kInteger:
    case Type::kNumber:
      break;
  }
  const bool is_integer = field.type == Type::kInteger;
  json type = {{"type", is_integer ? "integer" : "number"},
               {"format", is_integer ? "int64" : "double"},
               {"minimum", field.minimum}};
  if (field.maximum <= INT64_MAX) type["maximum"] = field.maximum;
  return type;
}

// Adds `schema` to `components`, and returns a reference to it.
json DescribeSchema(const Schema& schema, json& components) {
  json object = {{"type", "object"}};
  for (const Field& field : schema.fields) {
    json& property = object["properties"][field.name] = DescribeType(field, components);
    property["description"] = field.description;
    if (field.presence == Presence::kRequired) {
      object["required"].push_back(field.name);
    } else {
      property["nullable"] = true;
    }
  }
  components[schema.name] = std::move(object);
  return {{"$ref", "#/components/schemas/" + schema.name}};
}

json DescribeContent(const char* description, const Schema& schema, json& components) {
  return {{"description", description},
          {"content", {{"application/json", {{"schema", DescribeSchema(schema, components)}}}}}};
}

json DescribeOperation(const Route& route, json& components) {
  const Schema error = {"Error",
                        {{"code", Type::kInteger, "A gRPC status code."},
                         {"error", Type::kString, "The cause, for people."}}};
  json operation = {
      {"operationId", route.name},
      {"summary", route.summary},
      {"description", fmt::format("Needs the scope {}.{}", route.scope,
                                  route.allows_tenants ? " A tenant's token may call it." : "")},
      {"parameters", json::array()}};
  for (const Field& field : route.parameters) {
    operation["parameters"].push_back({{"name", field.name},
                                       {"in", route.HasPathParameter(field) ? "path" : "query"},
                                       {"description", field.description},
                                       {"required", field.presence == Presence::kRequired},
                                       {"schema", DescribeType(field, components)}});
  }
  if (route.body != nullptr) {
    operation["requestBody"] = DescribeContent(
        route.method == "PUT" ? "The whole new state." : "What to add.", *route.body, components);
    operation["requestBody"]["required"] = true;
  }
  json& responses = operation["responses"];
  if (route.response == nullptr) {
    responses["204"] = {{"description", "Success."}};
  } else {
    responses["200"] = DescribeContent("Success.", *route.response, components);
    if (route.may_create)
      responses["201"] = DescribeContent("Created.", *route.response, components);
  }
  for (const auto& [status, description] :
       {std::pair("400", "An argument is invalid."),
        {"401", "The token is missing, wrong or revoked."},
        {"403", "The token does not permit this."},
        {"404", "There is no such resource."},
        {"409", "It conflicts with the current state."},
        {"500", "An internal error."},
        {"503", "A node has not answered, and a write may have applied. Repeat the request."}}) {
    responses[status] = DescribeContent(description, error, components);
  }
  return operation;
}

}  // namespace

json DescribeRoutes() {
  json paths;
  json components;
  for (const Route& route : ListRoutes()) {
    paths[route.path][absl::AsciiStrToLower(route.method)] = DescribeOperation(route, components);
  }
  return {{"openapi", "3.0.3"},
          {"info", {{"title", "shardnat"}, {"version", "1"}}},
          {"paths", std::move(paths)},
          {"security", json::array({json::object({{"token", json::array()}})})},
          {"components",
           {{"schemas", std::move(components)},
            {"securitySchemes", {{"token", {{"type", "http"}, {"scheme", "bearer"}}}}}}}};
}

}  // namespace shardnat::api

#pragma once

// The encoding of basic values in the messages between parts.

#include <nlohmann/json.hpp>

#include "base/address.h"
#include "load/workload/run_time.h"

template <>
struct nlohmann::adl_serializer<shardnat::load::Micros> {
  static void to_json(json& value, shardnat::load::Micros time) { value = time.count(); }
  static void from_json(const json& value, shardnat::load::Micros& time) {
    time = shardnat::load::Micros(value.get<int64_t>());
  }
};

template <>
struct nlohmann::adl_serializer<shardnat::Ipv4Address> {
  static void to_json(json& value, shardnat::Ipv4Address address) { value = address.value; }
  static void from_json(const json& value, shardnat::Ipv4Address& address) {
    value.get_to(address.value);
  }
};

namespace shardnat::load {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Interval, begin, end)

}  // namespace shardnat::load

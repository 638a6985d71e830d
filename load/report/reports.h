#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "load/report/summary.h"

namespace shardnat::load {

// Tables for a terminal, without a final newline. Defined in text_report.cc.
std::string FormatTextReport(const Summary& summary);

// Defined in json_report.cc.
nlohmann::json BuildJsonReport(const Summary& summary);

// One page without scripts or outside assets. Defined in html_report.cc.
std::string FormatHtmlReport(const Summary& summary);

}  // namespace shardnat::load

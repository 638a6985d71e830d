#pragma once

// The contents that the terminal report and the HTML report share.

#include <string>
#include <vector>

#include "load/report/summary.h"

namespace shardnat::load {

// The first row holds the headings.
using TextTable = std::vector<std::vector<std::string>>;

// The cell that marks a failed bound in the table of metrics.
inline constexpr std::string_view kFailedCell = "FAILED";

// Integers get thousands separators, and other values four significant digits.
std::string FormatValue(double value);

// For example "peak, target tier, seeds 1, 2: PASSED".
std::string FormatHeadline(const Summary& summary);
TextTable BuildMetricTable(const Summary& summary);
TextTable BuildEventTable(const RunResult& run);
// For each fault, the medians and maxima of SliceAdmission among the slices with each impact.
TextTable BuildAdmissionTable(const RunResult& run);
TextTable BuildCauseTable(const RunResult& run);
// Why the run is invalid, and examples for each failed bound.
std::vector<std::string> ListFindings(const RunResult& run);

}  // namespace shardnat::load

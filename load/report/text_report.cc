#include <fmt/core.h>

#include "cli/table.h"
#include "load/report/reports.h"
#include "load/report/sections.h"

namespace shardnat::load {
namespace {

std::string FormatTable(const TextTable& rows) {
  cli::Table table(rows.front());
  for (size_t index = 1; index < rows.size(); ++index) table.AddRow(rows[index]);
  return table.Format() + "\n\n";
}

}  // namespace

std::string FormatTextReport(const Summary& summary) {
  std::string text = FormatTable(BuildMetricTable(summary));
  for (const RunResult& run : summary.runs) {
    const std::vector<std::string> findings = ListFindings(run);
    if (run.verdict.events.empty() && findings.empty()) continue;
    text += fmt::format("Seed {}:\n", run.variant.seed);
    if (!run.verdict.events.empty()) text += FormatTable(BuildEventTable(run));
    for (const TextTable& table : {BuildAdmissionTable(run), BuildCauseTable(run)}) {
      if (table.size() > 1) text += FormatTable(table);
    }
    for (const std::string& finding : findings) text += finding + "\n";
    if (!findings.empty()) text += "\n";
  }
  return text + FormatHeadline(summary);
}

}  // namespace shardnat::load

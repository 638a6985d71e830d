#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "absl/strings/str_replace.h"
#include "load/report/reports.h"
#include "load/report/sections.h"
#include "load/report/timeline_series.h"

namespace shardnat::load {
namespace {

constexpr std::string_view kStyle = R"(
:root { color-scheme: light dark; }
body { font: 15px/1.45 system-ui, sans-serif; max-width: 64rem; margin: 2rem auto; padding: 0 1rem; }
h1 { font-size: 1.5rem; }
table { border-collapse: collapse; margin: 1rem 0; font-variant-numeric: tabular-nums; }
th, td { text-align: left; padding: .15rem 1.5rem .15rem 0; border-bottom: 1px solid #8883; }
th { font-size: .8rem; }
.passed { color: #1a8a44; }
.failed { color: #d9342b; font-weight: 600; }
svg { width: 100%; }
text { font-size: 12px; fill: currentColor; }
.title { font-weight: 600; }
.axis { stroke: #8885; fill: none; }
.series { fill: #2f7de140; stroke: #2f7de1; }
.unscored { fill: #8882; }
.fault { fill: #d9342b26; stroke: #d9342b80; }
.planned { fill: #e0a10026; stroke: #e0a100a0; }
)";

// The geometry of the timeline, in SVG units.
constexpr double kPlotLeft = 84;
constexpr double kPlotWidth = 900;
constexpr double kPlotHeight = 64;
constexpr double kRowHeight = 96;
constexpr double kTotalHeight = kRowHeight * kTimelineSeries.size();
constexpr double kLineHeight = 14;
constexpr int kEventLabelRowCount = 3;

std::string EscapeHtml(const std::string& text) {
  return absl::StrReplaceAll(text,
                             {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}});
}

std::string FormatHtmlTable(const TextTable& rows) {
  std::string html = "<table>\n";
  for (const std::vector<std::string>& row : rows) {
    html += row.back() == kFailedCell ? "<tr class=\"failed\">" : "<tr>";
    for (const std::string& cell : row) {
      html += fmt::format("<{0}>{1}</{0}>", &row == &rows.front() ? "th" : "td", EscapeHtml(cell));
    }
    html += "</tr>\n";
  }
  return html + "</table>\n";
}

std::string FormatText(double x, double y, std::string_view attributes, const std::string& text) {
  return fmt::format("<text x=\"{:.1f}\" y=\"{:.1f}\" {}>{}</text>\n", x, y, attributes,
                     EscapeHtml(text));
}

double GetX(const Verdict& verdict, Micros time) {
  return kPlotLeft + kPlotWidth * std::clamp(ToSeconds(time) / verdict.timeline.size(), 0.0, 1.0);
}

std::string FormatBand(const Verdict& verdict, Interval interval, std::string_view style,
                       const std::string& tooltip) {
  const double left = GetX(verdict, interval.begin);
  return fmt::format(
      "<rect class=\"{}\" x=\"{:.1f}\" width=\"{:.1f}\" height=\"{}\"><title>{}</title></rect>\n",
      style, left, std::max(1.0, GetX(verdict, interval.end) - left), kTotalHeight,
      EscapeHtml(tooltip));
}

std::string FormatSeries(const Verdict& verdict, const TimelineSeries& series, double bottom) {
  double maximum = 0;
  for (const TimelinePoint& point : verdict.timeline) {
    if (std::isfinite(point.*series.field)) maximum = std::max(maximum, point.*series.field);
  }
  if (maximum == 0) maximum = 1;
  const double top = bottom - kPlotHeight;
  std::string svg =
      fmt::format(R"(<path class="axis" d="M{0} {1}h{2}"/><path class="series" d="M{0} {3})",
                  kPlotLeft, top, kPlotWidth, bottom);
  Micros time{};
  for (const TimelinePoint& point : verdict.timeline) {
    const double fraction = std::min(point.*series.field / maximum, 1.0);
    svg +=
        fmt::format("V{:.1f}H{:.1f}", bottom - kPlotHeight * fraction, GetX(verdict, time += 1s));
  }
  constexpr std::string_view kLabel = R"(text-anchor="end" dx="-6" dy="4")";
  return svg + fmt::format("V{}\"/>\n", bottom) +
         FormatText(kPlotLeft, top, R"(class="title" dx="4" dy="-6")", std::string(series.title)) +
         FormatText(kPlotLeft, top, kLabel, FormatValue(maximum)) +
         FormatText(kPlotLeft, bottom, kLabel, "0");
}

std::string FormatTimeline(const RunResult& run) {
  constexpr std::string_view kCentered = R"(text-anchor="middle")";
  const Verdict& verdict = run.verdict;
  const Interval measure = run.workload.phases.GetMeasureInterval();
  const double label_height = kEventLabelRowCount * kLineHeight;
  std::string svg = fmt::format(
      "<svg role=\"img\" aria-label=\"Timeline\" viewBox=\"0 {} {} {}\">\n", -label_height,
      kPlotLeft + kPlotWidth + 2 * kLineHeight, label_height + kTotalHeight + 2 * kLineHeight);
  svg += FormatBand(verdict, {0s, measure.begin}, "unscored", "prefill and warmup");
  svg += FormatBand(verdict, {measure.end, run.workload.phases.GetEnd()}, "unscored", "audit");
  for (size_t index = 0; index < verdict.events.size(); ++index) {
    const EventOutcome& event = verdict.events[index];
    if (event.is_skipped) continue;
    svg += FormatBand(verdict, event.interval, event.is_fault ? "fault" : "planned",
                      event.description);
    svg += FormatText(GetX(verdict, event.interval.begin),
                      -2 - (index % kEventLabelRowCount) * kLineHeight, kCentered,
                      std::to_string(index + 1));
  }
  double bottom = 0;
  for (const TimelineSeries& series : kTimelineSeries)
    svg += FormatSeries(verdict, series, bottom += kRowHeight);
  const size_t tick_spacing = 5 * (verdict.timeline.size() / 60 + 1);
  for (size_t second = 0; second <= verdict.timeline.size(); second += tick_spacing) {
    svg += FormatText(GetX(verdict, second * 1s), kTotalHeight + kLineHeight + 4, kCentered,
                      fmt::format("{} s", second));
  }
  return svg + "</svg>\n";
}

std::string FormatRun(const RunResult& run) {
  std::string html =
      fmt::format("<h2>Seed {}, started {}</h2>\n", run.variant.seed, run.start_time);
  for (const std::string& finding : ListFindings(run))
    html += "<p class=\"failed\">" + EscapeHtml(finding) + "</p>\n";
  html += FormatTimeline(run);
  html +=
      "<p>Grey: prefill, warmup and audit. Red: faults. Yellow: planned changes and bursts.</p>\n";
  if (!run.verdict.events.empty()) html += FormatHtmlTable(BuildEventTable(run));
  for (const TextTable& table : {BuildAdmissionTable(run), BuildCauseTable(run)}) {
    if (table.size() > 1) html += FormatHtmlTable(table);
  }
  TextTable counters = {{"DROPS AND REFUSALS THAT THE GATEWAY COUNTED", "PACKETS"}};
  for (const auto& [name, count] : run.verdict.gateway_counters)
    counters.push_back({name, FormatValue(count)});
  return counters.size() > 1 ? html + FormatHtmlTable(counters) : html;
}

}  // namespace

std::string FormatHtmlReport(const Summary& summary) {
  std::string html = fmt::format(
      "<!doctype html>\n<html lang=\"en\">\n<meta charset=\"utf-8\">\n"
      "<meta name=\"viewport\" content=\"width=device-width\">\n"
      "<title>{0}</title>\n<style>{1}</style>\n<h1 class=\"{2}\">{0}</h1>\n<p>{3}</p>\n",
      EscapeHtml(FormatHeadline(summary)), kStyle,
      summary.IsValid() && summary.failed_bounds.empty() ? "passed" : "failed",
      EscapeHtml(summary.GetWorkload().description));
  for (const RunResult& run : summary.runs) html += FormatRun(run);
  return html + "<h2>Metrics, worst over all seeds</h2>\n" +
         FormatHtmlTable(BuildMetricTable(summary)) + "</html>\n";
}

}  // namespace shardnat::load

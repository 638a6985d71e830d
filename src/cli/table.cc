#include "cli/table.h"

#include <algorithm>

#include "absl/strings/ascii.h"
#include "base/check.h"

namespace shardnat::cli {

void Table::AddRow(Row row) {
  SHARDNAT_CHECK(row.size() == rows_.front().size());
  for (std::string& cell : row) {
    std::replace_if(cell.begin(), cell.end(), absl::ascii_iscntrl, '?');
    if (cell.empty()) cell.push_back('-');
  }
  rows_.push_back(std::move(row));
}

std::string Table::Format() const {
  constexpr size_t kColumnGap = 2;
  std::vector<size_t> widths(rows_.front().size());
  for (const Row& row : rows_) {
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const Row& row : rows_) {
    if (!text.empty()) text += '\n';
    for (size_t column = 0; column + 1 < row.size(); ++column) {
      text += row[column];
      text.append(widths[column] + kColumnGap - row[column].size(), ' ');
    }
    text += row.back();
  }
  return text;
}

}  // namespace shardnat::cli

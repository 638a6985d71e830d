#pragma once

#include <string>
#include <utility>
#include <vector>

namespace shardnat::cli {

// Aligned columns of text for a terminal.
class Table {
 public:
  using Row = std::vector<std::string>;

  explicit Table(Row headings) { rows_.push_back(std::move(headings)); }

  // `row` has one cell per heading. Control characters are replaced, and an empty cell shows "-".
  void AddRow(Row row);

  // Has no final newline.
  std::string Format() const;

 private:
  std::vector<Row> rows_;
};

}  // namespace shardnat::cli

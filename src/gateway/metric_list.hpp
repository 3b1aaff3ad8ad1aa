#pragma once

#include <map>
#include <string>
#include <vector>

namespace ridgecast::gateway {

/// Builds Prometheus' text format.
class MetricList {
 public:
  /// Pairs of a label's name and its value, which may be any text.
  using Labels = std::vector<std::pair<std::string_view, std::string>>;

  /// A `name` that ends in "_total" is a counter; any other is a gauge.
  void add_sample(const std::string& name, std::string_view help, double value,
                  const Labels& labels = {});
  std::string to_text() const;

 private:
  std::map<std::string, std::string> families_;
};

}  // namespace ridgecast::gateway

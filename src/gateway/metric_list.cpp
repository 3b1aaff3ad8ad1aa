#include "gateway/metric_list.hpp"

#include <fmt/format.h>

#include "base/utf8.hpp"

namespace ridgecast::gateway {
namespace {

/// Prometheus rejects a whole scrape for one value that is not UTF-8.
std::string escape_label_value(std::string_view value) {
  const bool is_valid = is_valid_utf8(value);
  std::string text;
  for (const char character : value) {
    if (character == '\\' || character == '"' || character == '\n') text += '\\';
    const bool is_replaced = !is_valid && static_cast<unsigned char>(character) > 127;
    text += character == '\n' ? 'n' : is_replaced ? '?' : character;
  }
  return text;
}

}  // namespace

void MetricList::add_sample(const std::string& name, std::string_view help, double value,
                            const Labels& labels) {
  std::string& family = families_[name];
  if (family.empty()) {
    family = fmt::format("# HELP ridgecast_{0} {1}\n# TYPE ridgecast_{0} {2}\n", name, help,
                         name.ends_with("_total") ? "counter" : "gauge");
  }
  family += "ridgecast_" + name;
  char separator = '{';
  for (const auto& [label, text] : labels) {
    family += fmt::format(R"({}{}="{}")", separator, label, escape_label_value(text));
    separator = ',';
  }
  family += fmt::format("{} {}\n", labels.empty() ? "" : "}", value);
}

std::string MetricList::to_text() const {
  std::string text;
  for (const auto& [name, family] : families_) text += family;
  return text;
}

}  // namespace ridgecast::gateway

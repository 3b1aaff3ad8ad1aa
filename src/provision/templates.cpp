#include "provision/templates.hpp"

#include <regex>

namespace ridgecast::provision {

std::string fill_template(std::string_view name, const TemplateValues& values) {
  static const std::map<std::string_view, const char*> templates{
#include "templates.inc"
  };
  static const std::regex placeholder(R"(@(\w+)@)");
  const char* remainder = templates.at(name);
  std::string text;
  for (std::cmatch match; std::regex_search(remainder, match, placeholder);
       remainder = match.suffix().first) {
    text += match.prefix().str() + values.at(match[1]);
  }
  return text + remainder;
}

}  // namespace ridgecast::provision

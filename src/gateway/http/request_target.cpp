#include "gateway/http/request_target.hpp"

#include <fmt/format.h>

#include <boost/url/grammar/hexdig_chars.hpp>
#include <boost/url/parse.hpp>
#include <boost/url/rfc/pchars.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

namespace ridgecast::http {
namespace {

std::string escape_invalid_characters(std::string_view text) {
  const auto is_hex_digit = [&](std::size_t index) {
    return index < text.size() && boost::urls::grammar::hexdig_chars(text[index]);
  };
  std::string escaped;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (boost::urls::pchars(character) || character == '/' || character == '?' ||
        (character == '%' && is_hex_digit(index + 1) && is_hex_digit(index + 2))) {
      escaped += character;
    } else {
      escaped += fmt::format("%{:02X}", static_cast<std::uint8_t>(character));
    }
  }
  return escaped;
}

/// RFC 3986, section 6.2.2.2: "%61" and "a" are the same. Each '%' of `path` has two hex digits.
std::string decode_unreserved_characters(std::string_view path) {
  using boost::urls::grammar::hexdig_value;
  std::string decoded;
  for (std::size_t index = 0; index < path.size(); ++index) {
    decoded += path[index];
    if (path[index] != '%') continue;
    const auto character =
        static_cast<char>(16 * hexdig_value(path[index + 1]) + hexdig_value(path[index + 2]));
    if (!boost::urls::unreserved_chars(character)) continue;
    decoded.back() = character;
    index += 2;
  }
  return decoded;
}

}  // namespace

std::optional<RequestTarget> parse_request_target(std::string_view target) {
  if (target == "*") return RequestTarget{.path = "*"};
  RequestTarget result;
  target = target.substr(0, target.find('#'));
  if (!target.starts_with('/')) {
    constexpr std::string_view kSeparator = "://";
    const std::size_t scheme_size = target.find(kSeparator);
    if (scheme_size == std::string_view::npos) return std::nullopt;
    target.remove_prefix(scheme_size + kSeparator.size());
    result.host = target.substr(0, target.find_first_of("/?"));
    target.remove_prefix(result.host.size());
  }
  const std::string origin_form =
      (target.starts_with('/') ? "" : "/") + escape_invalid_characters(target);
  const auto url = boost::urls::parse_origin_form(origin_form);
  if (!url) return std::nullopt;
  result.path = decode_unreserved_characters(url->encoded_path());
  for (const auto& parameter : url->params()) result.query[parameter.key] = parameter.value;
  return result;
}

}  // namespace ridgecast::http

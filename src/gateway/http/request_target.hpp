#pragma once

#include "gateway/http/exchange.hpp"

namespace ridgecast::http {

struct RequestTarget {
  /// Empty unless the target is in absolute form.
  std::string host;
  std::string path;
  Query query;
};

/// Parses the origin, absolute or asterisk form (RFC 9112, section 3.2). Browsers leave characters
/// such as `|`, `[` and a lone `%` unescaped, so these count as if they were percent-encoded.
std::optional<RequestTarget> parse_request_target(std::string_view target);

}  // namespace ridgecast::http

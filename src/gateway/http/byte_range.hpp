#pragma once

#include "gateway/http/exchange.hpp"

namespace ridgecast::http {

/// Applies the Range and If-Range fields of a GET request (RFC 9110, section 14) to the status and
/// headers of `response`, and returns the part of its body to send. A malformed `range`, several
/// ranges, or an `if_range` other than the response's ETag select the whole body.
ByteSpan select_byte_range(Response& response, std::string_view range, std::string_view if_range);

}  // namespace ridgecast::http

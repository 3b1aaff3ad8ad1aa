#include "gateway/responses.hpp"

#include <fmt/format.h>
#define ZLIB_CONST
#include <zlib.h>

#include <charconv>

#include "control/json.hpp"

namespace ridgecast::gateway {
namespace {

constexpr std::size_t kMaxUncompressedSize = 1024;

Bytes compress_gzip(std::string_view text) {
  constexpr int kGzipWindowBits = 16 + MAX_WBITS;
  constexpr int kMemoryLevel = 8;
  z_stream stream{.next_in = reinterpret_cast<const Bytef*>(text.data()),
                  .avail_in = static_cast<uInt>(text.size())};
  if (deflateInit2(&stream, Z_BEST_SPEED, Z_DEFLATED, kGzipWindowBits, kMemoryLevel,
                   Z_DEFAULT_STRATEGY) != Z_OK)
    throw std::bad_alloc();
  const std::unique_ptr<z_stream, decltype(&deflateEnd)> guard(&stream, deflateEnd);
  Bytes bytes(deflateBound(&stream, text.size()));
  stream.next_out = bytes.data();
  stream.avail_out = bytes.size();
  // With deflateBound() bytes of output, one call completes the stream.
  deflate(&stream, Z_FINISH);
  bytes.resize(stream.total_out);
  bytes.shrink_to_fit();
  return bytes;
}

unsigned get_http_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::invalid_input:
      return 400;
    case ErrorCode::unauthorized:
      return 403;
    case ErrorCode::not_found:
      return 404;
    case ErrorCode::withdrawn:
      return 410;
    case ErrorCode::timeout:
      return 504;
    default:
      return 503;
  }
}

}  // namespace

http::Response create_json_response(const nlohmann::json& json) {
  return {.content_type = "application/json", .body = http::create_body(format_json(json))};
}

http::Response create_compressed_response(const http::Request& request, std::string content_type,
                                          std::string_view text) {
  if (!request.accepts_gzip || text.size() <= kMaxUncompressedSize)
    return {.content_type = std::move(content_type), .body = http::create_body(text)};
  return {.content_type = std::move(content_type),
          .body = std::make_shared<const Bytes>(compress_gzip(text)),
          .headers = {{"Content-Encoding", "gzip"}, {"Vary", "Accept-Encoding"}}};
}

http::Response create_redirect(const std::string& url) {
  return {.status = 302,
          .content_type = "text/plain",
          .body = http::create_body(url + '\n'),
          .headers = {{"Location", url}}};
}

void send_error(http::Exchange& exchange, const Error& error, std::chrono::seconds retry_after) {
  http::Response response = create_json_response({{"error", error}});
  response.status = get_http_status(error.code);
  if (retry_after.count() > 0)
    response.headers.emplace_back("Retry-After", std::to_string(retry_after.count()));
  exchange.send_response(std::move(response));
}

Result<std::uint32_t> parse_number(std::string_view label, std::string_view text, std::uint32_t min,
                                   std::uint32_t max) {
  std::uint32_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error == std::errc() && end == text.end() && min <= number && number <= max) return number;
  return make_error(ErrorCode::invalid_input,
                    fmt::format("{} must be an integer in {}-{}, not '{}'", label, min, max, text));
}

std::optional<std::string_view> QueryReader::read_text(std::string_view key) const {
  const auto found = request_.query.find(key);
  if (found == request_.query.end()) return std::nullopt;
  return found->second;
}

std::optional<std::uint32_t> QueryReader::read_number(std::string_view key, std::uint32_t min,
                                                      std::uint32_t max) {
  const auto text = read_text(key);
  if (!text) return std::nullopt;
  const auto number = parse_number(key, *text, min, max);
  if (number) return *number;
  if (!error_) error_ = number.error();
  return std::nullopt;
}

}  // namespace ridgecast::gateway

#pragma once

#include <chrono>
#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "directory/directory.hpp"
#include "gateway/http/exchange.hpp"

namespace ridgecast::gateway {

inline constexpr const char* kImmutableCacheControl = "max-age=31536000, immutable";

http::Response create_json_response(const nlohmann::json& json);
/// Uses gzip if `request` accepts it and `text` exceeds one packet.
http::Response create_compressed_response(const http::Request& request, std::string content_type,
                                          std::string_view text);
/// The redirect is temporary and uncacheable, because it holds only on this network.
http::Response create_redirect(const std::string& url);
/// The body is {"error": {"code": ..., "message": ...}}.
void send_error(http::Exchange& exchange, const Error& error,
                std::chrono::seconds retry_after = {});

/// Returns a callback that passes a value to `on_value` and answers `exchange` with an error.
template <typename Function>
auto on_success(http::Exchange& exchange, Function on_value) {
  return [&exchange, on_value = std::move(on_value)](const auto& result) {
    if (!result) return send_error(exchange, result.error());
    on_value(*result);
  };
}

/// As on_success(), for a lookup of `name`. See Directory::qualify_lookup_error().
template <typename Function>
auto on_name_resolved(http::Exchange& exchange, const Directory& directory, const ndn::Name& name,
                      Function on_stream) {
  return [&exchange, &directory, name,
          on_stream = std::move(on_stream)](const Result<StreamPtr>& stream) {
    if (!stream) return send_error(exchange, directory.qualify_lookup_error(name, stream.error()));
    on_stream(*stream);
  };
}

/// Parses a decimal number in [min, max]. `label` names it in the error.
Result<std::uint32_t> parse_number(std::string_view label, std::string_view text, std::uint32_t min,
                                   std::uint32_t max);

/// Reads query parameters and remembers the first error.
class QueryReader {
 public:
  explicit QueryReader(const http::Request& request) : request_(request) {}

  std::optional<std::string_view> read_text(std::string_view key) const;
  std::optional<std::uint32_t> read_number(std::string_view key, std::uint32_t min,
                                           std::uint32_t max);
  /// Returns `value` if every parameter was valid.
  template <typename Value>
  Result<Value> check_result(Value value) const {
    if (error_) return tl::unexpected(*error_);
    return value;
  }

 private:
  const http::Request& request_;
  std::optional<Error> error_;
};

}  // namespace ridgecast::gateway

#include "gateway/http/byte_range.hpp"

#include <fmt/format.h>

#include <charconv>
#include <optional>

namespace ridgecast::http {
namespace {

std::optional<std::size_t> parse_offset(std::string_view text) {
  std::size_t offset = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), offset);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return offset;
}

/// Returns the part of `body` that `range` names, which is empty if it is unsatisfiable.
std::optional<ByteSpan> parse_range(std::string_view range, ByteSpan body) {
  constexpr std::string_view kUnit = "bytes=";
  const std::size_t dash = range.find('-');
  if (!range.starts_with(kUnit) || dash == std::string_view::npos) return std::nullopt;
  const auto first = parse_offset(range.substr(kUnit.size(), dash - kUnit.size()));
  const auto last =
      first && dash + 1 == range.size() ? SIZE_MAX : parse_offset(range.substr(dash + 1));
  if (dash == kUnit.size() && last) return body.last(std::min(*last, body.size()));
  if (!first || !last || *last < *first) return std::nullopt;
  if (*first >= body.size()) return ByteSpan{};
  return body.subspan(*first, std::min(*last, body.size() - 1) - *first + 1);
}

}  // namespace

ByteSpan select_byte_range(Response& response, std::string_view range, std::string_view if_range) {
  const ByteSpan body = *response.body;
  if (response.status != 200) return body;
  auto& headers = response.headers;
  headers.emplace_back("Accept-Ranges", "bytes");
  const bool is_unchanged =
      if_range.empty() || std::ranges::any_of(headers, [&](const auto& header) {
        return header.first == "ETag" && header.second == if_range;
      });
  const auto part = parse_range(range, body);
  if (!part || !is_unchanged) return body;
  response.status = part->empty() ? 416 : 206;
  const std::string offsets = part->empty() ? "*"
                                            : fmt::format("{}-{}", part->begin() - body.begin(),
                                                          part->end() - body.begin() - 1);
  headers.emplace_back("Content-Range", fmt::format("bytes {}/{}", offsets, body.size()));
  return *part;
}

}  // namespace ridgecast::http

#include "directory/announcement.hpp"

#include <fmt/format.h>
#include <fnmatch.h>

#include <cmath>

#include "base/utf8.hpp"

namespace ridgecast {
namespace {

Result<> validate_plain_text(std::string_view subject, std::string_view text) {
  const auto is_control = [](unsigned char byte) {
    return (byte < ' ' && byte != '\n') || byte == 0x7f;
  };
  if (text.find_first_not_of(" \n") == std::string_view::npos)
    return make_error(ErrorCode::invalid_input, fmt::format("{} is empty", subject));
  if (!is_valid_utf8(text) || std::ranges::any_of(text, is_control)) {
    return make_error(ErrorCode::invalid_input,
                      fmt::format("{} must be UTF-8 with no control character", subject));
  }
  return {};
}

void write_sized_text(ByteWriter<>& writer, std::string_view text) {
  writer.write_var_number(text.size());
  writer.write_bytes(to_bytes(text));
}

std::string read_sized_text(ByteReader& reader) {
  return std::string(to_string_view(reader.read_bytes(reader.read_var_number())));
}

}  // namespace

bool AnnouncementArea::contains_pole(const std::string& label,
                                     const std::optional<SitePosition>& position) const {
  if (is_whole_site()) return true;
  if (circle &&
      (!position || std::hypot(position->x - circle->x, position->y - circle->y) <= circle->radius))
    return true;
  return std::ranges::any_of(label_patterns, [&](const std::string& pattern) {
    return pattern == label || fnmatch(pattern.c_str(), label.c_str(), FNM_CASEFOLD) == 0;
  });
}

std::string AnnouncementArea::format_text() const {
  if (is_whole_site()) return "the whole site";
  std::vector<std::string> parts;
  parts.reserve(label_patterns.size() + 1);
  for (const std::string& pattern : label_patterns) parts.push_back("'" + pattern + "'");
  if (circle)
    parts.push_back(fmt::format("within {} m of {}, {}", circle->radius, circle->x, circle->y));
  return fmt::format("the poles {}", fmt::join(parts, " and "));
}

std::string format_id(AnnouncementId id) {
  return fmt::format("{:08x}", static_cast<std::uint32_t>(id));
}

SiteTime choose_issue_time(SiteTime time, std::span<const SiteTime> in_force) {
  for (const SiteTime other : in_force)
    time = std::max(time, std::min(other, SiteTime::max() - SiteTime(1)) + SiteTime(1));
  return time;
}

Result<> validate_announcement(const Announcement& announcement) {
  std::size_t patterns_size = 0;
  for (const std::string& pattern : announcement.area.label_patterns) {
    if (auto result = validate_plain_text("a pole pattern", pattern); !result) return result;
    patterns_size += pattern.size() + 1;
  }
  if (patterns_size > kMaxLabelPatternsSize) {
    return make_error(ErrorCode::invalid_input,
                      fmt::format("the pole patterns have {} bytes; the limit is {}", patterns_size,
                                  kMaxLabelPatternsSize));
  }
  if (announcement.text.size() > kMaxAnnouncementTextSize) {
    return make_error(ErrorCode::invalid_input,
                      fmt::format("the text has {} bytes; the limit is {}",
                                  announcement.text.size(), kMaxAnnouncementTextSize));
  }
  return validate_plain_text("the text", announcement.text);
}

Bytes encode_announcement(const Announcement& announcement) {
  Bytes content;
  ByteWriter writer(content);
  writer.write_integer<std::int64_t>(announcement.issued_at.count());
  write_sized_text(writer, announcement.text);
  const auto& circle = announcement.area.circle;
  writer.write_integer<std::uint8_t>(circle.has_value());
  if (circle) {
    writer.write_integer(circle->x);
    writer.write_integer(circle->y);
    writer.write_integer(circle->radius);
  }
  for (const std::string& pattern : announcement.area.label_patterns)
    write_sized_text(writer, pattern);
  return content;
}

Announcement read_announcement(AnnouncementId id, ByteReader& content) {
  Announcement announcement{id, SiteTime(content.read_integer<std::int64_t>()),
                            read_sized_text(content)};
  if (content.read_integer<std::uint8_t>() != 0) {
    announcement.area.circle = {content.read_integer<std::int32_t>(),
                                content.read_integer<std::int32_t>(),
                                content.read_integer<std::uint32_t>()};
  }
  while (content.has_more()) announcement.area.label_patterns.push_back(read_sized_text(content));
  return announcement;
}

}  // namespace ridgecast

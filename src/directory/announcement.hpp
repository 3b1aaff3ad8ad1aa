#pragma once

#include "base/wire.hpp"
#include "security/certificate.hpp"

// Safety announcements. docs/announcements.md gives their rules and encoding.
namespace ridgecast {

// These limits keep a record and its certificate within one frame.
inline constexpr std::size_t kMaxAnnouncementTextSize = 500;
inline constexpr std::size_t kMaxLabelPatternsSize = 300;

/// Metres east and north of the site's origin.
struct SitePosition {
  double x = 0;
  double y = 0;
};

/// The union of a circle and of the poles whose label matches a pattern. With neither, the whole
/// site.
struct AnnouncementArea {
  /// In metres, with the axes of SitePosition.
  struct Circle {
    std::int32_t x = 0;
    std::int32_t y = 0;
    std::uint32_t radius = 0;

    bool operator==(const Circle&) const = default;
  };

  /// Shell patterns, which ignore the case of ASCII letters.
  std::vector<std::string> label_patterns;
  std::optional<Circle> circle;

  bool is_whole_site() const { return label_patterns.empty() && !circle; }
  /// A pole with no `position` is in every circle, because a missed warning is the worse error.
  bool contains_pole(const std::string& label, const std::optional<SitePosition>& position) const;
  std::string format_text() const;
  bool operator==(const AnnouncementArea&) const = default;
};

/// Random, so that announcements from both sides of a partition stay distinct.
enum class AnnouncementId : std::uint32_t {};

/// A text that every open page in `area` shows, until an AnnouncementClearance names `id`.
struct Announcement {
  AnnouncementId id{};
  /// Unix time on the signer's clock. It only orders announcements and labels them.
  SiteTime issued_at{};
  /// UTF-8 with no control character other than a line feed. It is plain text, never markup.
  std::string text;
  AnnouncementArea area;

  bool operator==(const Announcement&) const = default;
};

struct AnnouncementClearance {
  AnnouncementId id{};
};

/// Returns 8 hexadecimal digits.
std::string format_id(AnnouncementId id);

/// Returns `time`, raised to a second after that of each of `in_force`, since pages sort by it.
SiteTime choose_issue_time(SiteTime time, std::span<const SiteTime> in_force);

Result<> validate_announcement(const Announcement& announcement);
/// The content of a record has all members but `id`.
Bytes encode_announcement(const Announcement& announcement);
Announcement read_announcement(AnnouncementId id, ByteReader& content);

}  // namespace ridgecast

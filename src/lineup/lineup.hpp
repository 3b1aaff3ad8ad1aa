#pragma once

#include "content/stream.hpp"

// A festival's line-up, and how its sets map to recordings. docs/lineup.md describes both.
namespace ridgecast {

inline constexpr std::size_t kMaxLogoSize = 8 << 10;
/// A phone downloads a larger logo only once it has watched a video.
inline constexpr std::size_t kMaxFirstLoadLogoSize = 700;

struct LineupSet {
  std::string act;
  /// Unix times.
  std::chrono::seconds start{};
  std::chrono::seconds end{};

  bool operator==(const LineupSet&) const = default;
};

struct LineupStage {
  std::string title;
  /// If absent, find_stage_feed() matches `title`.
  std::optional<ndn::Name> feed;
  /// In order of time, with no overlap.
  std::vector<LineupSet> sets;

  bool operator==(const LineupStage&) const = default;
};

struct Lineup {
  std::string festival;
  /// An IANA name, in which pages and file names give times.
  std::string time_zone;
  std::vector<LineupStage> stages;
};

/// Returns the content of a ShowKind::lineup document.
Result<Bytes> encode_lineup(const Lineup& lineup);
/// Returns nothing if `content` is empty or malformed.
std::optional<Lineup> decode_lineup(ByteSpan content);

/// Returns the media type of a PNG, JPEG, WebP or SVG file, or an empty string.
std::string_view get_logo_type(ByteSpan logo);

/// Returns `title` without case, spaces, punctuation and the words "the" and "stage". It keeps `+`,
/// and a dot between two numbers.
std::string normalize_stage_title(std::string_view title);
/// Returns `stage.feed`, or else the only one of `feeds` that has the stage's title as its title or
/// as the last component of its name.
std::optional<ndn::Name> find_stage_feed(const LineupStage& stage,
                                         std::span<const StreamPtr> feeds);

/// The interval of one version of a feed that shows a set.
struct SetRecording {
  StreamPtr stream;
  Duration start{};
  Duration end{};
};

/// `versions` are those of one name, in ascending order. The camera's clock dates each. The end of
/// an interval may lie beyond that of a version whose length is not signed.
std::vector<SetRecording> locate_set(const LineupSet& set, std::span<const StreamPtr> versions);

}  // namespace ridgecast

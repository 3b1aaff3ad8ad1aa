#pragma once

#include <nlohmann/json_fwd.hpp>

#include "content/playout_target.hpp"
#include "player/player_policy.hpp"

/// The text messages on a page's channel, which are JSON objects; docs/reference/page-channel.md
/// defines them.
namespace ridgecast::gateway {

/// The first byte of each binary message from the pole. Those from the page are all copy messages.
enum class BinaryType : std::uint8_t { init_segment, segment_part, copy_message };
/// A segment is sent in parts of at most this size, so that a page sees a slow transfer progress.
inline constexpr std::size_t kMaxPartSize = 16 << 10;
/// Fits the copies, and the longest names of a subscription and of all ended sessions.
inline constexpr std::size_t kMaxPageMessageSize = 8192;
/// The highest segment number that a client may name.
inline constexpr SegmentNumber kMaxSegmentNumber = 1'000'000'000;
/// A subscription describes the stored copies of at most this many segments.
inline constexpr std::size_t kMaxCopyCount = 1800;

/// The segments of one version that a page has stored.
struct StoredCopies {
  StreamId stream{};
  SegmentNumber first = 0;
  /// One digit for each segment from `first` on; 0 if it is not stored.
  std::string layer_counts;

  unsigned get_layer_count(SegmentKey key) const;
};

/// What a page wants to watch.
struct Subscription {
  /// With a version component, the page continues in that version at `next_segment`.
  ndn::Name name;
  /// The revision of that version's record and init segment that the page holds, if any.
  std::optional<std::uint32_t> revision;
  /// The length in that record, which can change with no new revision. Absent for a running feed.
  std::optional<SegmentNumber> segment_count;
  /// The page stays close to the camera, and moves to each new version of a feed.
  bool is_live = true;
  /// The page has played a running feed of this name, so `is_live` also leaves an ended version.
  bool has_played_live = false;
  unsigned max_layer_count = kMaxLayerCount;
  /// The layer count of the latest segment that the page received.
  unsigned received_layer_count = 0;
  /// The page accepts sound alone while the pole has no room for video, and is now getting that.
  bool accepts_sound_only = false;
  bool is_sound_only = false;
  bool accepts_thinned = false;
  /// The viewer has chosen sound alone.
  bool prefers_sound_only = false;
  /// See SegmentMessage::is_fallback.
  bool accepts_fallback = false;
  /// The page has got a slice in this session, so its delay may be too short for whole segments.
  bool has_played_parts = false;
  StoredCopies copies;
};

struct EndedSession {
  ndn::Name name;
  player::SessionOutcome outcome;
};

struct PageMessage {
  player::PlayerStatus status;
  /// Absent if it is unchanged, or if the page is idle.
  std::optional<Subscription> subscription;
  /// The tag of the catalogue that the page holds; sent in the first message of a connection.
  std::optional<std::string> catalog_tag;
  /// The outcome so far of the running session.
  std::optional<player::SessionOutcome> session;
  std::vector<EndedSession> ended_sessions;
};

/// Answers a page's message when the pole has nothing else to say.
struct PongMessage {};

/// Precedes the init segment, which precedes the segments of a version or of a media type.
struct StreamMessage {
  int request_id = 0;
  StreamPtr stream;
  SegmentNumber start_segment = 0;
  SegmentNumber published_segment_count = 0;
  /// See LiveEdgeTracker::estimate_live_position().
  Duration live_position{};
  bool is_sound_only = false;
};

/// Precedes `size` bytes in parts. A size of 0 means that the page plays its stored copy.
struct SegmentMessage {
  int request_id = 0;
  SegmentNumber number = 0;
  unsigned layer_count = 0;
  std::size_t size = 0;
  Duration live_position{};
  /// See PlayerPolicy::on_segment().
  bool is_jump = false;
  Duration hold_time{};
  /// See player::SegmentTiming.
  Duration max_delay{};
  /// The segment is a thinned base layer, which the page must not store.
  bool is_thinned = false;
  SegmentPlayback playback;
  /// The radio has airtime to spare, so the page may ping early.
  bool is_radio_idle = false;
  /// The page keeps this base layer, and plays it only if the segment does not follow in time.
  bool is_fallback = false;
  /// This last slice ends with its segment's manifest, so the page may store the slices as a copy.
  bool has_manifest = false;
  /// See FeedDelay::is_late().
  bool is_feed_late = false;
};

/// The last segment has been sent.
struct EndMessage {
  int request_id = 0;
  SegmentNumber segment_count = 0;
  /// The version that has ended.
  ndn::Name name;
  /// Later segments may exist, so the page keeps its copies of them.
  bool is_length_estimated = false;
};

/// The subscription stays in force after any code but `withdrawn` and `invalid_input`.
struct ErrorMessage {
  int request_id = 0;
  ErrorCode code{};
  /// What the error is about: one version, or a name with all its versions.
  ndn::Name name;
};

std::string encode_page_message(const PageMessage& message);
Result<PageMessage> decode_page_message(std::string_view text);

std::string encode_pole_message(const PongMessage& message);
std::string encode_pole_message(const StreamMessage& message);
std::string encode_pole_message(const SegmentMessage& message);
std::string encode_pole_message(const EndMessage& message);
std::string encode_pole_message(const ErrorMessage& message);

/// Returns the JSON of a record together with where a player can start in it.
nlohmann::json describe_stream(const StreamPtr& stream, SegmentNumber start_segment,
                               SegmentNumber published_segment_count, Duration live_position);

}  // namespace ridgecast::gateway

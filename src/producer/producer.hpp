#pragma once

#include "content/feed_delay.hpp"
#include "custody/custody_context.hpp"
#include "custody/inventory.hpp"

namespace ridgecast {

struct PublicationStatus {
  static constexpr std::size_t kMaxListedMissingCount = 16;

  /// Null until the version has been chosen.
  StreamPtr stream;
  SegmentNumber segment_count = 0;
  /// Segments whose base layer, and whose every layer, kCustodyCopyCount poles have acknowledged.
  SegmentNumber base_acknowledged_count = 0;
  SegmentNumber fully_acknowledged_count = 0;
  /// Every segment below this number is fully acknowledged.
  SegmentNumber leading_acknowledged_count = 0;
  /// Every segment of a feed below this number is fully acknowledged or survives a power loss.
  SegmentNumber durable_count = 0;
  /// The segments of a feed that are neither fully acknowledged nor in this node's store, and the
  /// highest kMaxListedMissingCount of their numbers, in ascending order.
  SegmentNumber missing_count = 0;
  std::vector<SegmentNumber> missing_segments;
  /// The segments that this node cannot hand over: it lacks layers, and so do the poles it has
  /// asked.
  SegmentNumber lost_count = 0;
  /// The fewest copies of any layer of any segment, up to kCustodyCopyCount. It falls again when
  /// custodians go silent or lose copies.
  unsigned min_copy_count = 0;
  std::uint64_t backlog_bytes = 0;
  /// The size of the packets that this node makes of its segments, or 0 if it makes none.
  std::size_t packet_size = 0;
  /// The publication is finished, playable and fully acknowledged, and no segment has been found to
  /// have too few copies since.
  bool is_safe_to_leave = false;
  /// Why the publication has ended without success.
  std::optional<Error> error;
  /// If not empty, why a live segment could not be stored. The feed goes on, but such a segment is
  /// lost unless poles take it from the cache or the client sends it again.
  std::string storage_warning;
};

/// One version of a name while it is published. Custody hand-over continues after destruction,
/// and after a restart of the node. Destroying an unfinished clip discards it; an unfinished feed
/// ends 30 s later. A feed continues under a new version when a higher one that has ended, or that
/// began earlier, hides it.
class Publication {
 public:
  virtual ~Publication() = default;
  /// Fixes the version to which the next append_segment() writes, so that the caller knows it even
  /// if that call gets no reply. Returns null until the node has caught up with the directory.
  virtual StreamPtr select_version() = 0;
  /// Appends the next segment, numbered from 0, with one payload for each layer. A live segment is
  /// available at once; a clip becomes visible only at finish_stream(). `is_source_lost` marks a
  /// live segment that shows the slate. The caller already holds `backlog_count` later ones,
  /// and has measured `delay`.
  virtual Result<> append_segment(std::vector<Bytes> payloads, bool is_source_lost = false,
                                  SegmentNumber backlog_count = 0,
                                  std::optional<FeedDelay> delay = {}) = 0;
  /// Stores a missing segment of one of this feed's versions again. `payloads` must be those that
  /// were appended, because poles may hold a part of the segment.
  virtual Result<> resend_segment(SegmentKey key, std::span<const Bytes> payloads) = 0;
  virtual Result<> finish_stream(Duration duration) = 0;
  virtual PublicationStatus get_status() const = 0;
};

struct FeedSource {
  ndn::Name name;
  TimePoint last_input_at;
  /// Includes the segments of the slate.
  TimePoint last_segment_at;
  /// The version that it last wrote; null until that has opened.
  StreamPtr stream;
  /// Of the last segment, if its client has measured it.
  std::optional<FeedDelay> delay;
};

struct PublishRequest {
  /// The producer sets `version`, `revision`, `origin`, `published_at`, `retention` and
  /// `retain_until`. A cut needs `segment_count` and takes no segments: call finish_stream() alone.
  StreamDescription description;
  Identity publisher;
  std::optional<std::chrono::seconds> retention;
  /// Optional. Runs when the stream's record is first published.
  std::function<void(const StreamPtr&)> on_record_published;
};

/// Publishes streams from a pole or a publisher's device.
class Producer {
 public:
  virtual ~Producer() = default;
  virtual Result<std::unique_ptr<Publication>> start_publication(PublishRequest request) = 0;
  /// Publishes a cut whose key this node does not have, and hands it over as any other. The origin
  /// of `cut` is this node, and its source is no cut.
  virtual Result<std::unique_ptr<Publication>> publish_signed_cut(const StreamPtr& cut) = 0;
  /// Finishes a version of a feed for a client that lost its connection while it wrote it, even if
  /// this node has lost the version. `description` is the last that the client saw, with the
  /// `segment_count` and `duration` of what it sent; a length that is already signed takes
  /// precedence. The client saw the first `acknowledged_count` segments fully acknowledged.
  /// `packet_size`, unless 0, is that of its last status, so that a resent segment has its first
  /// bytes.
  virtual Result<std::unique_ptr<Publication>> finish_interrupted_feed(
      const StreamDescription& description, const Identity& publisher,
      SegmentNumber acknowledged_count, std::size_t packet_size) = 0;
  /// Makes poles acknowledge the finished publication `id` again. Returns false unless it is
  /// playable, `publisher` signed it and this node still has its segments.
  virtual bool confirm_publication(StreamId id, const Certificate& publisher) = 0;
  /// Restarts the retention period of the confirmed clip `id`, if it has one, with a new revision.
  virtual Result<> renew_retention(StreamId id, const Identity& publisher) = 0;
  /// Returns the publications of this node, those recovered from its disk included.
  virtual std::vector<PublicationStatus> list_publications() const = 0;
  /// Returns when each feed last got a segment from its source. A feed is listed until its client
  /// finishes it, or until an hour after its client has gone.
  virtual std::vector<FeedSource> list_feed_sources() const = 0;
};

/// The producer sizes its packets to the smallest MTU of `link`.
std::unique_ptr<Producer> create_producer(const CustodyContext& context, const MessageLink& link,
                                          InventoryService& inventory_service);

}  // namespace ridgecast

#pragma once

#include "custody/custody_context.hpp"
#include "custody/inventory.hpp"

namespace ridgecast {

struct PublicationStatus {
  /// Null until the version has been chosen.
  StreamPtr stream;
  SegmentNumber segment_count = 0;
  /// Segments whose base layer, and whose every layer, kCustodyCopyCount poles have acknowledged.
  SegmentNumber base_acknowledged_count = 0;
  SegmentNumber fully_acknowledged_count = 0;
  /// The fewest acknowledged copies of any layer of any segment.
  unsigned min_copy_count = 0;
  std::uint64_t backlog_bytes = 0;
  /// The publication is finished, playable and fully acknowledged.
  bool is_safe_to_leave = false;
  /// Why the publication has ended without success.
  std::optional<Error> error;
  /// If not empty, why a live segment could not be stored. The feed goes on, but such a segment is
  /// lost unless poles take it from the cache.
  std::string storage_warning;
};

/// One version of a name while it is published. Custody hand-over continues after destruction,
/// and after a restart of the node. Destroying an unfinished clip discards it; an unfinished feed
/// ends 30 s later. A feed continues under a new version when a higher one that has ended, or that
/// began earlier, hides it.
class Publication {
 public:
  virtual ~Publication() = default;
  /// Appends the next segment, numbered from 0, with one payload for each layer. A live segment is
  /// available at once; a clip becomes visible only at finish_stream(). `is_source_lost` marks a
  /// live segment that shows the slate.
  virtual Result<> append_segment(std::vector<Bytes> payloads, bool is_source_lost = false) = 0;
  virtual Result<> finish_stream(Duration duration) = 0;
  virtual PublicationStatus get_status() const = 0;
};

struct FeedSource {
  ndn::Name name;
  TimePoint last_input_at;
  /// Includes the segments of the slate.
  TimePoint last_segment_at;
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
  /// Makes poles acknowledge the finished publication `id` again. Returns false unless it is
  /// playable, `publisher` signed it and this node still has its segments.
  virtual bool confirm_publication(StreamId id, const Certificate& publisher) = 0;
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

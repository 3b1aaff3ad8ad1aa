#pragma once

#include <map>

#include "testbed/history/site_state.hpp"

namespace ridgecast::testbed {

inline constexpr std::size_t kRequiredCopyCount = 3;
/// The custody promise applies once a custodian has been reachable this long, at this loss or less.
inline constexpr Duration kCustodyReachableTime = 10s;
inline constexpr double kCustodyMaxLoss = 0.4;

struct PublishedLayer {
  std::uint64_t digest = 0;
  std::uint32_t size = 0;
  /// The time of each custodian's latest acknowledgement.
  std::map<NodeIndex, Duration> acknowledgements;
  /// When kRequiredCopyCount distinct caches had acknowledged the layer.
  Duration acknowledged_at = kNever;
};

struct PublishedSegment {
  Duration published_at{};
  Duration length{};
  std::vector<PublishedLayer> layers;
  std::optional<std::uint64_t> thinned_digest;

  /// Returns how many layers, from the base up, had kRequiredCopyCount acknowledgements at `time`.
  unsigned count_acknowledged_layers(Duration time) const;
  /// Returns the caches that acknowledged `layer` and whose disk was not wiped by `time`.
  std::vector<NodeIndex> list_custodians(unsigned layer, const SiteState& site,
                                         Duration time) const;
  /// Returns how many layers, from the base up, the custody promise covers for a request during
  /// `period` at a relay that has been able to reach `reachable_relays`.
  unsigned count_promised_layers(const std::vector<NodeIndex>& reachable_relays,
                                 const SiteState& site, Interval period) const;
};

struct PublishedStream : StreamPublished {
  NodeIndex publisher = 0;
  std::map<std::uint32_t, PublishedSegment> segments;
};

/// What was published and acknowledged, accumulated from the events of a run.
class PublicationLog {
 public:
  /// Returns true if add_event() uses `event`.
  static bool is_relevant(const Event& event);
  void add_event(const Event& event);

  const std::map<std::uint64_t, PublishedStream>& get_streams() const { return streams_; }
  /// Both return null for something that was never published.
  const PublishedStream* find_stream(std::uint64_t stream) const;
  const PublishedSegment* find_segment(SegmentReference reference) const;
  /// Returns the first publication of the part, or null.
  const PartPublished* find_part(const PartReference& reference) const;

 private:
  void add_segment(const SegmentPublished& published);
  void add_acknowledgement(Duration time, const CustodyAcknowledged& acknowledgement);

  std::map<std::uint64_t, NodeIndex> nodes_by_key_id_;
  std::map<std::uint64_t, PublishedStream> streams_;
  std::map<PartReference, PartPublished> parts_;
};

}  // namespace ridgecast::testbed

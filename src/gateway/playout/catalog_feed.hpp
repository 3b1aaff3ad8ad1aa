#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "content/segment_transport.hpp"
#include "directory/directory.hpp"

namespace ridgecast::gateway {

/// Keeps the message with the first screen of the catalogue, which is the same for all pages.
class CatalogFeed {
 public:
  /// The most streams in one page of the catalogue.
  static constexpr std::size_t kMaxPageSize = 100;
  static constexpr std::size_t kReplayCount = 12;

  struct Catalog {
    /// Equal on all poles that have the same records.
    std::string tag;
    std::string message;
  };

  /// `on_change` runs when get_catalog() has another result. A running feed is marked as silent
  /// once `is_reachable` has been false for its origin for some seconds.
  CatalogFeed(Scheduler& scheduler, Directory& directory, const SegmentTransport& transport,
              std::function<bool(NodeId)> is_reachable, std::function<void()> on_change);

  /// Returns the latest catalogue, which is empty at first, and has it checked for changes.
  const Catalog& get_catalog();

 private:
  void list_streams(StreamKind kind);
  /// Returns the summary of `stages_`.
  nlohmann::json check_stages();
  void update_catalog(const CatalogPage& replays);

  Scheduler& scheduler_;
  Directory& directory_;
  const SegmentTransport& transport_;
  std::function<bool(NodeId)> is_reachable_;
  std::function<void()> on_change_;
  Catalog catalog_;
  CatalogPage stages_;
  /// When the origin of each of `stages_` was last reachable.
  std::map<StreamId, TimePoint> reachable_at_;
  TimePoint next_check_at_;
  OperationHandle query_;
};

}  // namespace ridgecast::gateway

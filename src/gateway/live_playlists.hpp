#pragma once

#include <map>

#include "custody/inventory.hpp"
#include "directory/directory.hpp"
#include "gateway/playlist.hpp"
#include "gateway/playout/live_edge_tracker.hpp"

namespace ridgecast::gateway {

/// Serves the media playlists of live feeds. A timeline numbers the segments of consecutive
/// versions of a name. A gateway that has not followed it rebuilds it from the directory's history,
/// so a player can change poles.
class LivePlaylists {
 public:
  struct Request {
    /// With a version component, the timeline has that version alone.
    ndn::Name name;
    /// The timeline's first version. Absent: the first since the name was last off the air.
    std::optional<std::uint64_t> first_version;
    /// What `name` resolves to now.
    StreamPtr stream;
    PlaylistOptions options;
    /// Distinguishes the timelines of a version that ran again after EXT-X-ENDLIST.
    std::uint32_t generation = 0;
  };

  LivePlaylists(Scheduler& scheduler, const Directory& directory, LiveEdgeTracker& live_edges,
                InventoryService& inventory_service);

  /// Returns false if `request` asks for a recording, which has a VOD playlist.
  bool is_live_request(const Request& request) const;
  /// Returns the first `generation` of the version's own timeline that no known gateway has ended.
  std::uint32_t find_open_generation(const Stream& stream) const;
  [[nodiscard]] OperationHandle build_playlist(Request request, Callback<std::string> on_done);

 private:
  class Update;
  using TimelineKey = std::tuple<ndn::Name, std::optional<std::uint64_t>, std::uint32_t>;
  struct Entry {
    Timeline timeline;
    /// The last request before EXT-X-ENDLIST.
    TimePoint updated_at = TimePoint::min();
    /// Since when the name has resolved to a version that has ended.
    std::optional<TimePoint> off_air_since;
    /// The highest version of a feed that has begun such a period.
    std::uint64_t off_air_version = 0;
    /// Since when the timeline would have ended if the poles had confirmed its length.
    std::optional<TimePoint> unconfirmed_since;
  };

  std::shared_ptr<Entry> find_entry(const Request& request) const;
  /// Returns false if the table is full of timelines that are in use.
  bool try_insert_entry(const Request& request, std::shared_ptr<Entry> entry);

  Scheduler& scheduler_;
  const Directory& directory_;
  LiveEdgeTracker& live_edges_;
  InventoryService& inventory_service_;
  std::map<TimelineKey, std::shared_ptr<Entry>> entries_;
};

}  // namespace ridgecast::gateway

#pragma once

#include "link/link_device.hpp"

namespace ridgecast::cell {

struct CellLoad {
  /// The share of the radio's capacity that admitted base layers take, if none is thinned.
  double current = 0;
  /// The same if every open page played.
  double potential = 0;
  /// How much lower both would be with every admitted base layer thinned that can be.
  double thinning_saving = 0;

  double get_min_current() const { return current - thinning_saving; }
  double get_min_potential() const { return potential - thinning_saving; }
};

/// A 31-bit hash of a station's address.
enum class StationTag : std::uint32_t {};
StationTag compute_station_tag(LinkAddress station);
/// A 24-bit hash of a station's address.
enum class RoamKey : std::uint32_t {};
RoamKey compute_roam_key(LinkAddress station);

/// What a pole tells its neighbours about its access radio.
struct CellReport {
  struct Station {
    StationTag tag{};
    bool is_admitted = false;
    /// The time since it associated, rounded up; absent beyond 25 s.
    std::optional<Duration> age;
  };
  /// See RoamTimeEstimator.
  struct RoamGap {
    RoamKey key{};
    /// It is sent in units of 50 ms, up to 6.35 s.
    Duration gap{};
  };

  AccessPointId access_point;
  CellLoad load;
  /// Those that have just associated or been admitted, and some of the other admitted ones in turn.
  std::vector<Station> stations;
  /// The part of `load` that stands for other poles on the channel.
  double shared_load = 0;
  std::vector<RoamGap> roam_gaps;
};

Bytes encode_cell_report(const CellReport& report);
std::optional<CellReport> decode_cell_report(ByteSpan bytes);

}  // namespace ridgecast::cell

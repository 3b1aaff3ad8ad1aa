#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "link/link_device.hpp"

namespace ridgecast::cell {

/// What the access radio's driver reports about the link to each phone.
class StationLinks {
 public:
  /// Takes the driver's whole table. Returns the stations to which nearly all transmissions have
  /// failed in several samples in a row. Such a phone has left, or hears a hidden pole.
  std::vector<LinkAddress> record_statistics(std::span<const LinkStatistics::Station> samples);
  /// Forgets the failures of `station`, which has associated again.
  void clear_failures(LinkAddress station);
  /// Returns the airtime of a byte to `station`, relative to one at the edge of a cell, where a
  /// move would take it. It is at most 1, and 1 if the rate is unknown.
  double get_airtime_ratio(LinkAddress station) const;

 private:
  struct Link {
    LinkStatistics::Station totals;
    /// The consecutive samples in which nearly all attempts failed. One with no attempt is skipped.
    unsigned failed_sample_count = 0;
  };

  boost::unordered_flat_map<LinkAddress, Link> links_;
  /// The lower quartile of the stations' rates.
  double edge_mbps_ = 0;
};

}  // namespace ridgecast::cell

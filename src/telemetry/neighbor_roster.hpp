#pragma once

#include "routing/router.hpp"
#include "telemetry/pole_report.hpp"

namespace ridgecast::telemetry {

/// A value is the label and, if the position is known, a PositionMessage.
inline constexpr std::string_view kNeighborKeyPrefix = "telemetry/neighbor/";

/// The poles that have been neighbours of this one, kept on disk. Through it, an operator learns
/// the name and the position of a pole that failed while nobody was collecting telemetry.
class NeighborRoster {
 public:
  /// `position` is that of this node; absent if it has none or is not a pole.
  NeighborRoster(Environment& environment, const TrustStore& trust, Router& router,
                 std::optional<MapPosition> position);

  /// Asks one neighbour whose position has not arrived since this node started. Call it once a
  /// second.
  void request_position();
  void on_position_received(NodeId source, const PositionMessage& message);
  /// Adds the poles of the roster that have no route and whose key is not revoked.
  void report_lost_poles(PoleReport& report) const;

 private:
  struct Entry {
    std::string label;
    std::optional<MapPosition> position;
    bool is_position_current = false;
    unsigned remaining_request_count = 0;
  };

  void add_neighbor(const NeighborInfo& neighbor);
  void store_entry(NodeId id, const Entry& entry);
  void send_position(NodeId destination, bool needs_reply);

  Environment& environment_;
  const TrustStore& trust_;
  Router& router_;
  std::optional<MapPosition> position_;
  std::map<NodeId, Entry> entries_;
};

}  // namespace ridgecast::telemetry

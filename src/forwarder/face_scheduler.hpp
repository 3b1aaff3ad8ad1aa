#pragma once

#include "cell/cell.hpp"
#include "forwarder/broadcast_medium.hpp"
#include "forwarder/group_queue.hpp"
#include "forwarder/unicast_queue.hpp"

namespace ridgecast {

/// Applies the airtime controller to one face. It owns the face's flows and queues, chooses between
/// unicast and broadcast, and pauses enhancement layers while a base layer is late.
class FaceScheduler {
 public:
  /// Gets the face's report for its neighbours. An urgent one cannot wait for the next hello.
  using ReportSink = std::function<void(const AirtimeReport& report, bool is_urgent)>;

  FaceScheduler(Environment& environment, PendingTable& table, const StreamTable& streams,
                Face& face, const ForwarderOptions& options, double max_kbps,
                ReportSink publish_report, cell::Cell* cell = nullptr);
  ~FaceScheduler();

  Face& get_face() { return face_; }
  FlowTable& get_flows() { return flows_; }
  UnicastQueue& get_unicast_queue() { return unicasts_; }
  GroupQueue& get_group_queue() { return groups_; }

  /// Runs the controller from now on. A phone has no need of it until a peer asks it for data.
  void start_updates();
  void on_report(LinkAddress sender, const AirtimeReport& report);
  /// Obeys a pause of enhancement layers that a backbone neighbour asks for.
  void on_pause(Duration pause);
  /// A base layer that was refused for lack of capacity counts as very late.
  void on_base_layer_refused();
  /// Names this face's channel in `report` if it is an access channel with a late base layer.
  void add_congested_channel(AirtimeReport& report);
  void on_congested_channel(std::uint16_t channel_id);
  /// Returns false if base layers alone fill the face, and one more viewer of `stream` would add to
  /// them. Before that, it pauses the enhancement layers.
  bool has_room_for_viewer(const Stream& stream);
  /// Returns false if the face is a tunnel or a backbone radio that does not carry `stream`, and
  /// has no capacity for its base layer beside those of the streams that it does carry.
  bool has_room_for_stream(const Stream& stream);
  /// Returns true if a request for `entry` is too late for the start of its broadcast.
  bool has_broadcast_begun(const PendingEntry& entry) const;
  /// Returns how many layers the sender of `request` gets from that broadcast and a small repair.
  unsigned count_shared_layers(const PendingEntry& entry, const BlockRequest& request) const;
  /// Serves `delivery`, and the others of its entry, by a broadcast if that is cheaper. Returns
  /// true if it has erased `delivery`; a pole's remains for its statuses and manifest.
  bool try_broadcast(UnicastDelivery& delivery);

 private:
  /// Returns false if base layers would fill a backbone radio with `added_rate` more frames a
  /// second.
  bool has_radio_airtime(double added_rate);
  /// Returns the most by which a base layer has waited too long to cross this face, either way.
  Duration measure_lateness();
  /// Returns the lateness of the requests that this node cannot see: those that wait for a
  /// saturated access radio, and those for which its pending table is about to have no room.
  Duration estimate_request_lateness();
  void report_node_airtime();
  void update_allocation();
  /// Sends an urgent report if the neighbours' pause has been extended.
  /// `is_late` is true if this node causes the pause although base layers are light.
  void announce_pause(bool is_late);
  void publish_report(bool is_urgent);

  Environment& environment_;
  const PendingTable& table_;
  Face& face_;
  /// Null unless `face_` is a pole's access radio.
  cell::Cell* cell_;
  const ForwarderOptions& options_;
  ReportSink publish_report_;
  FlowTable flows_;
  BroadcastMedium broadcast_medium_;
  GroupQueue groups_;
  UnicastQueue unicasts_;
  TimePoint next_allocation_at_;
  TimePoint announced_pause_end_;
  TimePoint next_urgent_report_at_;
  double reported_change_ = 0;
  /// Until this time, has_radio_airtime() requires a margin.
  TimePoint stream_refused_until_ = TimePoint::min();
  Timer timer_;
};

}  // namespace ridgecast

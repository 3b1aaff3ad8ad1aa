#pragma once

#include "routing/phone_credentials.hpp"

namespace ridgecast::routing {

/// A phone's router. It tracks one pole, has no routes and advertises nothing.
class PhoneRouter final : public RouterBase {
 public:
  PhoneRouter(Environment& environment, MessageLink& link, TrustStore& trust)
      : scheduler_(environment.scheduler),
        tracker_(environment, link, trust, get_listeners()),
        credentials_(environment, link, tracker_) {}

  std::optional<KeyRole> get_neighbor_role(Neighbor neighbor) const override {
    return tracker_.find_verified_source(neighbor) ? std::optional(KeyRole::pole) : std::nullopt;
  }
  MessageAuthenticator& get_message_authenticator() override { return credentials_; }
  std::optional<Neighbor> find_pole() override { return tracker_.find_pole(); }
  void report_silence(Neighbor neighbor) override { tracker_.report_silence(neighbor); }
  void report_reply(Neighbor neighbor) override { tracker_.report_reply(neighbor); }
  void report_delivery_failure(Neighbor neighbor, StreamId stream) override {
    tracker_.report_delivery_failure(neighbor, stream);
  }
  void on_retune(FaceId face) override { tracker_.on_retune(face); }
  OperationHandle find_holder(HolderQuery, Callback<FoundHolder> on_done,
                              DegradedHolderHandler) override {
    return std::make_unique<RefusedSearch>(scheduler_, std::move(on_done));
  }

  std::vector<NeighborInfo> list_neighbors() const override { return {}; }
  std::vector<RouteInfo> list_routes() const override { return {}; }
  std::size_t get_destination_count() const override { return 0; }
  bool is_successor(NodeId, Neighbor) const override { return false; }
  std::optional<Neighbor> select_next_hop(NodeId, std::optional<StreamId>,
                                          std::span<const Neighbor>) override {
    return std::nullopt;
  }
  void set_stream_demand(StreamId, NodeId, double, unsigned) override {}
  void mark_stream_carried(StreamId, NodeId) override {}
  void mark_stream_watched(StreamId, NodeId) override {}
  void set_viewer_count(std::size_t) override {}
  void set_battery_low(bool) override {}
  void set_held_layer_counter(HeldLayerCounter) override {}
  void set_airtime_report(FaceId, Bytes, bool) override {}
  void send_datagram(NodeId, DatagramPort, ByteSpan) override {}
  void set_datagram_handler(DatagramPort, std::function<void(NodeId, ByteSpan)>) override {}

 private:
  class RefusedSearch : public Operation {
   public:
    RefusedSearch(Scheduler& scheduler, Callback<FoundHolder> on_done)
        : timer_(scheduler, [on_done = std::move(on_done)] {
            on_done(make_error(ErrorCode::unauthorized, "a phone cannot search among poles"));
          }) {
      timer_.start_after(0ms);
    }

   private:
    Timer timer_;
  };

  Scheduler& scheduler_;
  PoleTracker tracker_;
  PhoneCredentials credentials_;
};

}  // namespace ridgecast::routing

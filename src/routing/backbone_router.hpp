#pragma once

#include "routing/backbone_credentials.hpp"
#include "routing/datagram_service.hpp"
#include "routing/holder_search.hpp"
#include "routing/load_exchange.hpp"
#include "routing/neighbor_monitor.hpp"
#include "routing/router_base.hpp"

namespace ridgecast::routing {

/// A pole's or publisher's router. It composes the protocols of this module.
class BackboneRouter final : public RouterBase {
 public:
  BackboneRouter(Environment& environment, MessageLink& link, TrustStore& trust,
                 const Identity& identity);

  std::vector<NeighborInfo> list_neighbors() const override;
  std::optional<KeyRole> get_neighbor_role(Neighbor neighbor) const override;
  std::vector<RouteInfo> list_routes() const override;
  std::optional<RouteInfo> find_route(NodeId destination) const override;
  std::size_t get_destination_count() const override { return routes_.get_routes().size(); }
  MessageAuthenticator& get_message_authenticator() override { return credentials_; }

  std::optional<Neighbor> find_pole() override { return std::nullopt; }
  bool is_successor(NodeId destination, Neighbor neighbor) const override {
    return selector_.is_successor(destination, neighbor);
  }
  std::optional<Neighbor> select_next_hop(NodeId destination, std::optional<StreamId> stream,
                                          std::span<const Neighbor> excluded) override {
    return selector_.select_next_hop(destination, stream, excluded);
  }
  std::optional<Neighbor> find_tree_parent(StreamId stream, NodeId origin) const override {
    const std::optional<RouteInfo> route = find_route(origin);
    if (!route) return std::nullopt;
    return trees_.find_current_parent(stream, origin).value_or(route->next_hop);
  }
  bool is_route_lossy(NodeId destination) const override;
  Duration estimate_path_airtime(NodeId source) const override;
  double count_added_links(NodeId source, std::optional<StreamId> stream) const override {
    return trees_.count_added_links(source, stream);
  }
  void set_stream_demand(StreamId stream, NodeId origin, double viewer_count,
                         unsigned layer_count) override {
    trees_.set_demand(stream, origin, viewer_count, layer_count);
  }
  void set_listener(bool is_listener) override { trees_.set_listener(is_listener); }
  void mark_stream_carried(StreamId stream, NodeId origin) override {
    trees_.mark_carried(stream, origin);
  }
  void mark_stream_watched(StreamId stream, NodeId origin) override {
    trees_.mark_watched(stream, origin);
  }
  void expect_reply(Neighbor neighbor) override { monitor_.expect_reply(neighbor); }
  void report_silence(Neighbor neighbor) override { monitor_.report_silence(neighbor); }
  void report_reply(Neighbor neighbor) override { monitor_.report_reply(neighbor); }
  void report_delivery_failure(Neighbor neighbor, StreamId) override {
    if (Adjacency* adjacency = neighbors_.find_adjacency(neighbor))
      neighbors_.update_estimator(*adjacency, &LinkCostEstimator::record_outage);
  }
  void on_retune(FaceId) override {}
  void set_viewer_count(std::size_t viewer_count) override;
  void set_battery_low(bool is_low) override { routes_.set_battery_low(is_low); }
  void advertise_fallback_store() override { routes_.advertise_fallback_store(); }

  OperationHandle find_holder(HolderQuery query, Callback<FoundHolder> on_done,
                              DegradedHolderHandler on_degraded_holder) override {
    return search_.find_holder(query, std::move(on_done), std::move(on_degraded_holder));
  }
  void set_held_layer_counter(HeldLayerCounter count_layers) override {
    search_.set_layer_counter(std::move(count_layers));
  }
  void set_cached_layer_counter(const HeldLayerCounter& count_layers) override {
    search_.set_cached_layer_counter(count_layers);
  }
  void set_holder_prefetcher(const HolderPrefetcher& prefetch) override {
    search_.set_prefetcher(prefetch);
  }
  bool broadcast_advertisement(ByteSpan body) override {
    return link_.broadcast_records(encode_record(RecordType::custody_advertisement, body),
                                   ControlClass::discovery);
  }
  void set_advertisement_handler(const AdvertisementHandler& handler) override {
    link_.set_handler(RecordType::custody_advertisement,
                      [handler](const Adjacency& sender, ByteReader& value) {
                        if (sender.is_pole())
                          handler(sender.get_id(), value.read_bytes(value.get_remaining().size()));
                      });
  }

  void set_airtime_report(FaceId face, Bytes report, bool is_urgent) override {
    load_.set_report(face, std::move(report), is_urgent);
  }

  void broadcast_loss_probe() override { link_.broadcast_records({}, ControlClass::exchange); }

  void send_datagram(NodeId destination, DatagramPort port, ByteSpan body) override {
    datagrams_.send_datagram(destination, port, body);
  }
  void set_datagram_handler(DatagramPort port, DatagramService::Handler handler) override {
    datagrams_.set_handler(port, std::move(handler));
  }
  unsigned get_datagram_hop_count() const override { return datagrams_.get_hop_count(); }

 private:
  void start_beacons(Environment& environment, MessageLink& link, const Identity& identity);
  Bytes encode_hello(FaceId face);

  NeighborTable neighbors_;
  RouteTable routes_;
  ControlBudget budget_;
  Authenticator authenticator_;
  NeighborSelector neighbor_selector_;
  SecureLink link_;
  HelloSender hellos_;
  NeighborMonitor monitor_;
  LoadExchange load_;
  RouteExchange exchange_;
  SeqnoRequester requester_;
  StreamTrees trees_;
  NextHopSelector selector_;
  DatagramService datagrams_;
  HolderSearch search_;
  std::map<FaceId, BeaconSender> beacon_senders_;
  BackboneCredentials credentials_;
};

}  // namespace ridgecast::routing

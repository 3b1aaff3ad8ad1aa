#pragma once

#include "gateway/playout/playout_service.hpp"
#include "testbed/browser/gateway_server.hpp"

namespace ridgecast::testbed {

/// Serves a pole's simulated pages through the PlayoutService that its real gateway also uses.
class MeshBackend final : public GatewayBackend {
 public:
  /// Returns the payload of one layer, or the thinned base layer, in slices of the given size.
  using LayerSlicer = std::function<Slices(const Segment&, unsigned layer, bool is_thinned,
                                           std::size_t slice_size)>;

  MeshBackend(HttpHost& host, LayerSlicer slice_layer)
      : slice_size_(host.slice_size),
        slice_layer_(std::move(slice_layer)),
        fixed_live_delay_(gateway::select_fixed_live_delay(host.node.get_config())),
        playout_(host.node.get_environment(), host.node.get_consumer(), host.node.get_transport(),
                 host.node.get_cell()) {}

  gateway::PlayerService& get_players() override { return playout_; }
  std::optional<Duration> get_fixed_live_delay() const override { return fixed_live_delay_; }

  MessageBody build_body(const gateway::PlayerResponse& response) override {
    const Segment& segment = *response.segment;
    if (response.is_thinned)
      return {.layer_count = 1, .parts = {slice_layer_(segment, 0, true, slice_size_)}};
    // For the rest of a segment, the model sends all of it, and a real gateway only those frames.
    MessageBody body{.is_part = is_part_number(segment.manifest->key.segment)};
    if (!body.is_part) body.manifest = split_into_slices(segment.manifest->packet, slice_size_);
    while (body.layer_count < segment.layers.size())
      body.parts.push_back(slice_layer_(segment, body.layer_count++, false, slice_size_));
    return body;
  }

 private:
  std::size_t slice_size_;
  LayerSlicer slice_layer_;
  std::optional<Duration> fixed_live_delay_;
  gateway::PlayoutService playout_;
};

}  // namespace ridgecast::testbed

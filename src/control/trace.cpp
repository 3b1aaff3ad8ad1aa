#include "control/trace.hpp"

#include <fmt/core.h>

namespace ridgecast::control {
namespace {

constexpr Duration kStepTimeout = 5s;

class Trace final : public Operation {
 public:
  Trace(Node& node, ndn::Name name, Callback<Json> on_done)
      : node_(node), name_(std::move(name)), on_done_(std::move(on_done)) {
    operation_ = node_.get_consumer().resolve_name(name_, kStepTimeout,
                                                   std::bind_front(&Trace::on_resolved, this));
  }

 private:
  void on_resolved(const Result<StreamPtr>& stream) {
    check_neighbors();
    if (!stream) return fail_step("resolve", stream.error());
    stream_ = *stream;
    add_step("resolve", true,
             fmt::format("{}, signed by {}", stream_->versioned_name.to_uri(),
                         stream_->publisher->label));
    if (node_.get_config().identity) check_route();
    if (stream_->kind == StreamKind::prefix) return finish_trace();
    if (stream_->segment_count)
      return fetch_base_layer(node_.get_directory().get_playback_start(*stream_));
    operation_ = node_.get_consumer().find_live_edge(stream_, kStepTimeout,
                                                     std::bind_front(&Trace::on_live_edge, this));
  }

  void check_neighbors() {
    Router& router = node_.get_router();
    if (node_.get_config().role == NodeRole::phone) {
      const bool has_pole = router.find_pole().has_value();
      return add_step("neighbors", has_pole,
                      has_pole ? "a pole is in range" : "no pole in range; only phones can answer");
    }
    const std::size_t neighbor_count = router.list_neighbors().size();
    add_step("neighbors", neighbor_count > 0,
             fmt::format("{} authenticated, routes to {} nodes, directory {}", neighbor_count,
                         router.list_routes().size(),
                         node_.get_directory().is_ready() ? "ready" : "catching up"));
  }

  void check_route() {
    const NodeId origin = get_data_origin();
    if (origin == node_.get_config().identity->get_id()) {
      return add_step("route", true, "this node is the origin");
    }
    const auto route = node_.get_router().find_route(origin);
    if (!route) {
      return add_step("route", false,
                      fmt::format("no route to origin {}; only caches and custodians can answer",
                                  format_id(origin)));
    }
    add_step("route", true,
             fmt::format("origin {} via {}, cost {}", format_id(origin),
                         describe_neighbor(route->next_hop), route->cost));
  }

  NodeId get_data_origin() {
    if (!stream_->cut) return stream_->origin;
    return node_.get_directory().find_stream(stream_->cut->source).value_or(stream_)->origin;
  }

  std::string describe_neighbor(Neighbor neighbor) {
    const auto neighbors = node_.get_router().list_neighbors();
    const auto info = std::ranges::find(neighbors, neighbor, &NeighborInfo::neighbor);
    return info == neighbors.end() ? format_id(neighbor.address) : info->certificate->label;
  }

  void on_live_edge(const Result<SegmentNumber>& number) {
    if (!number) return fail_step("live_edge", number.error());
    add_step("live_edge", true, fmt::format("segment {}", *number));
    fetch_base_layer(*number);
  }

  void fetch_base_layer(SegmentNumber number) {
    const FetchRequest request{.stream = stream_,
                               .segment = number,
                               .layer_count = 1,
                               .timeout = kStepTimeout,
                               .is_urgent = true};
    operation_ =
        node_.get_consumer().fetch_segment(request, [this, number](const Result<Segment>& segment) {
          if (!segment) return fail_step("fetch", segment.error());
          add_step("fetch", true,
                   fmt::format("verified the base layer of segment {} ({} bytes)", number,
                               segment->manifest->layers.front().payload_size));
          finish_trace();
        });
  }

  void add_step(std::string_view step, bool is_ok, std::string_view detail) {
    steps_.push_back({{"step", step},
                      {"is_ok", is_ok},
                      {"detail", detail},
                      {"elapsed", node_.get_environment().now() - start_time_}});
  }

  void fail_step(std::string_view step, const Error& error) {
    add_step(step, false, fmt::format("{}: {}", to_string(error.code), error.message));
    finish_trace();
  }

  void finish_trace() {
    const Json report = {{"name", name_},
                         {"is_retrievable", steps_.back()["is_ok"]},
                         {"steps", steps_},
                         {"has_path", stream_ && stream_->is_running_feed() &&
                                          stream_->name == name_ && node_.get_config().identity}};
    std::exchange(on_done_, {})(Result<Json>(tl::in_place, report));
  }

  Node& node_;
  ndn::Name name_;
  Callback<Json> on_done_;
  TimePoint start_time_ = node_.get_environment().now();
  StreamPtr stream_;
  Json steps_ = Json::array();
  OperationHandle operation_;
};

}  // namespace

OperationHandle start_trace(Node& node, const ndn::Name& name, Callback<Json> on_done) {
  return std::make_unique<Trace>(node, name, std::move(on_done));
}

}  // namespace ridgecast::control

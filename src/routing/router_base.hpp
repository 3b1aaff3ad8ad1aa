#pragma once

#include "routing/router.hpp"

namespace ridgecast::routing {

/// The callbacks that a Router's users have registered.
struct RouterListeners {
  std::vector<std::function<void(const NeighborInfo&)>> neighbor_listeners;
  MessageLink::Handler airtime_report_handler = [](Neighbor, ByteSpan) {};

  void notify_neighbor(const NeighborInfo& info) const {
    for (const auto& listener : neighbor_listeners) listener(info);
  }
};

/// The part of a Router that is the same on every kind of node.
class RouterBase : public Router {
 public:
  void add_neighbor_listener(std::function<void(const NeighborInfo&)> listener) final {
    listeners_.neighbor_listeners.push_back(std::move(listener));
  }
  void set_airtime_report_handler(MessageLink::Handler handler) final {
    listeners_.airtime_report_handler = std::move(handler);
  }

 protected:
  const RouterListeners& get_listeners() const { return listeners_; }

 private:
  RouterListeners listeners_;
};

}  // namespace ridgecast::routing

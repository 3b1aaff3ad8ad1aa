#pragma once

#include "routing/router.hpp"

namespace ridgecast::routing {

/// The callbacks that a Router's users have registered.
struct RouterListeners {
  std::vector<std::function<void(const NeighborInfo&)>> neighbor_listeners;
  std::function<void()> successor_listener = [] {};
  MessageLink::Handler airtime_report_handler = [](Neighbor, ByteSpan) {};
  std::function<Bytes()> create_cell_report = [] { return Bytes(); };
  std::function<void(ByteSpan)> cell_report_handler = [](ByteSpan) {};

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
  void set_successor_listener(std::function<void()> listener) final {
    listeners_.successor_listener = std::move(listener);
  }
  void set_airtime_report_handler(MessageLink::Handler handler) final {
    listeners_.airtime_report_handler = std::move(handler);
  }
  void set_cell_report_exchange(std::function<Bytes()> create_report,
                                std::function<void(ByteSpan)> on_report) final {
    listeners_.create_cell_report = std::move(create_report);
    listeners_.cell_report_handler = std::move(on_report);
  }

 protected:
  const RouterListeners& get_listeners() const { return listeners_; }

 private:
  RouterListeners listeners_;
};

}  // namespace ridgecast::routing

#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/thread_pool.hpp>

#include "runtime/event_loop.hpp"
#include "runtime/nl80211.hpp"

namespace ridgecast {

/// Follows one interface through nl80211. Samples are read on a separate thread, because ath10k
/// and ath11k can take 3 s to answer a survey.
class WirelessMonitor {
 public:
  /// They run inside EventLoop::call_node().
  struct Handlers {
    /// Runs every 100 ms, or once if the interface is not a Wi-Fi interface.
    std::function<void(WirelessSample)> on_sample;
    std::function<void()> on_association_changed;
  };

  WirelessMonitor(EventLoop& loop, Handlers handlers);

  void watch_interface(unsigned interface_index);

 private:
  struct Watch {
    unsigned interface_index = 0;
    std::shared_ptr<Nl80211Socket> sample_socket;  ///< Used by `thread_`.
    std::uint64_t sample_count = 0;
    std::optional<Nl80211Socket> event_socket;
    std::optional<boost::asio::posix::stream_descriptor> event_descriptor;
    Lifetime lifetime;
  };

  void request_sample();
  void handle_sample(TimePoint requested_at, WirelessSample sample);
  void wait_for_association();

  EventLoop& loop_;
  Handlers handlers_;
  std::unique_ptr<Watch> watch_;
  Timer sample_timer_;
  boost::asio::thread_pool thread_{1};
};

}  // namespace ridgecast

#pragma once

#include <boost/asio/generic/raw_protocol.hpp>

#include "runtime/capture_program.hpp"
#include "runtime/host_device.hpp"

namespace ridgecast {

/// Captures on the monitor interface beside a backbone interface, through a packet socket with a
/// kernel filter. The monitor interface may be absent, or be replaced, at any time.
class CaptureSocket {
 public:
  /// The monitor interface of `name` is called `name` + kInterfaceSuffix.
  static constexpr std::string_view kInterfaceSuffix = "-monitor";

  /// `context` outlives this object. `on_captured` runs inside EventLoop::call_node().
  CaptureSocket(const DeviceContext& context, const std::string& interface_name,
                CaptureHandler on_captured);

  /// With no `rules`, nothing is captured. `on_captured` may call this function.
  void set_rules(std::optional<CaptureRules> rules);

 private:
  /// Follows the monitor interface, and counts the frames that the kernel has dropped.
  void poll_interface();
  void open_socket();
  void attach_program();
  void record_failure(const char* counter, const std::exception& error);
  void wait_for_input();
  /// Returns true if the socket may have more.
  bool receive_batch();
  void handle_frame(ByteSpan monitor_frame);

  const DeviceContext& context_;
  std::string monitor_name_;
  CaptureHandler on_captured_;
  std::optional<CaptureRules> rules_;
  /// 0 while there is no monitor interface, or there are no rules.
  unsigned interface_index_ = 0;
  boost::asio::generic::raw_protocol::socket socket_;
  /// Uninitialised, so only the pages that frames have filled take memory.
  std::unique_ptr<std::uint8_t[]> input_;
  Timer poll_timer_;
  /// Replaced with the socket.
  Lifetime lifetime_;
};

}  // namespace ridgecast

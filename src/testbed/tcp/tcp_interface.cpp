#include "testbed/tcp/tcp_interface.hpp"

namespace ridgecast::testbed {
namespace {

/// The radio's queue holds this much channel time, and at least two aggregates.
constexpr double kRadioQueueSeconds = 4e-3;
/// The radio's own retries of one aggregate can take this long.
constexpr Duration kMinProbeTimeout = 30ms;

std::size_t compute_target_queue_depth(const LinkProperties& link) {
  const auto byte_count = static_cast<std::size_t>(kRadioQueueSeconds * link.unicast_mbps * 125e3);
  return std::min(std::max(2 * link.aggregation_frames, byte_count / link.mtu),
                  link.queue_frames / 4 + 1);
}

}  // namespace

TcpInterface::TcpInterface(KernelPort& port, const LinkProperties& link)
    : port_(port),
      has_access_categories_(link.has_access_categories),
      batch_frame_count_(link.aggregation_frames),
      target_queue_depth_(compute_target_queue_depth(link)) {
  port.on_tcp_queue_drained = [this] { fill_radio_queue(); };
}

void TcpInterface::schedule_flow(TcpFlow& flow, AccessCategory category) {
  if (flow.is_linked()) return;
  flows_[static_cast<std::size_t>(select_queue(category))].push_back(flow);
  fill_radio_queue();
}

Duration TcpInterface::get_probe_timeout() const {
  return std::max(2 * round_trip_, kMinProbeTimeout);
}

void TcpInterface::fill_radio_queue() {
  for (std::size_t category = 0; category < kAccessCategoryCount; ++category) {
    auto& flows = flows_[category];
    while (!flows.empty() &&
           port_.get_tcp_queue_depth(static_cast<AccessCategory>(category)) < target_queue_depth_) {
      TcpFlow& flow = flows.front();
      flows.pop_front();
      if (flow.send_frames(batch_frame_count_)) flows.push_back(flow);
    }
  }
}

}  // namespace ridgecast::testbed

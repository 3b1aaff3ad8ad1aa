#include "testbed/tcp/tcp_interface.hpp"

namespace ridgecast::testbed {
namespace {

/// The radio's queue holds this much channel time, and at least two aggregates.
constexpr double kRadioQueueSeconds = 4e-3;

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
  port.on_frames_released = [this](LinkAddress station) { resume_flows(station); };
}

TcpInterface::~TcpInterface() {
  port_.on_tcp_queue_drained = {};
  port_.on_frames_released = {};
  port_.on_tcp_frame_received = {};
}

void TcpInterface::schedule_flow(TcpFlow& flow) {
  if (flow.is_linked()) return;
  append_flow(flow);
  fill_radio_queue();
}

void TcpInterface::append_flow(TcpFlow& flow) {
  flows_[static_cast<std::size_t>(select_queue(flow.get_category()))].push_back(flow);
}

void TcpInterface::resume_flows(LinkAddress station) {
  suspended_flows_.remove_and_dispose_if(
      [&](const TcpFlow& flow) { return flow.get_destination() == station; },
      [this](TcpFlow* flow) { append_flow(*flow); });
  fill_radio_queue();
}

void TcpInterface::fill_radio_queue() {
  for (std::size_t category = 0; category < kAccessCategoryCount; ++category) {
    FlowList& flows = flows_[category];
    while (!flows.empty() &&
           port_.get_tcp_queue_depth(static_cast<AccessCategory>(category)) < target_queue_depth_) {
      TcpFlow& flow = flows.front();
      flows.pop_front();
      if (port_.is_holding_frames(flow.get_destination())) {
        suspended_flows_.push_back(flow);
      } else if (flow.send_frames(batch_frame_count_)) {
        flows.push_back(flow);
      }
    }
  }
}

}  // namespace ridgecast::testbed

#pragma once

#include <boost/intrusive/list.hpp>

#include "testbed/tcp/kernel_port.hpp"
#include "testbed/tcp/tcp_header.hpp"

namespace ridgecast::testbed {

/// A socket that waits for its turn on a TcpInterface. Destruction ends the wait.
class TcpFlow : public boost::intrusive::list_base_hook<
                    boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  virtual ~TcpFlow() = default;
  /// Sends up to `max_frame_count` frames, and returns true if more could be sent.
  virtual bool send_frames(std::size_t max_frame_count) = 0;
  virtual LinkAddress get_destination() const = 0;
  virtual AccessCategory get_category() const = 0;
};

/// The kernel's queue in front of one radio. As in mac80211, the sockets of each access category
/// take turns to pass one aggregate to a short hardware queue, so that queue drops nothing, and
/// those of a dozing station skip their turns.
class TcpInterface {
 public:
  TcpInterface(KernelPort& port, const LinkProperties& link);
  TcpInterface(const TcpInterface&) = delete;
  ~TcpInterface();

  void send_frame(LinkAddress destination, AccessCategory category, const TcpHeader& header,
                  const Buffer& payload = {}) {
    port_.send_tcp_frame(destination, build_tcp_frame(header, payload), select_queue(category));
  }
  /// Does nothing if `flow` already waits.
  void schedule_flow(TcpFlow& flow);
  bool is_holding_frames(LinkAddress station) const { return port_.is_holding_frames(station); }

 private:
  using FlowList = boost::intrusive::list<TcpFlow, boost::intrusive::constant_time_size<false>>;

  AccessCategory select_queue(AccessCategory category) const {
    return has_access_categories_ ? category : AccessCategory::best_effort;
  }
  void append_flow(TcpFlow& flow);
  void resume_flows(LinkAddress station);
  void fill_radio_queue();

  KernelPort& port_;
  bool has_access_categories_;
  std::size_t batch_frame_count_;
  std::size_t target_queue_depth_;
  std::array<FlowList, kAccessCategoryCount> flows_;
  /// The flows to dozing stations.
  FlowList suspended_flows_;
};

}  // namespace ridgecast::testbed

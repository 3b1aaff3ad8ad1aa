#pragma once

#include <boost/intrusive/list.hpp>

#include "testbed/tcp/kernel_port.hpp"
#include "testbed/tcp/tcp_header.hpp"

namespace ridgecast::testbed {

/// Linux's minimum. It doubles with each further attempt.
inline constexpr Duration kMinRetransmissionTimeout = 200ms;

/// A socket that waits for its turn on a TcpInterface. Destruction ends the wait.
class TcpFlow : public boost::intrusive::list_base_hook<
                    boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  virtual ~TcpFlow() = default;
  /// Sends up to `max_frame_count` frames, and returns true if more could be sent.
  virtual bool send_frames(std::size_t max_frame_count) = 0;
};

/// The kernel's queue in front of one radio. As in mac80211, the sockets of each access category
/// take turns to pass one aggregate to a short hardware queue, so that queue drops nothing.
class TcpInterface {
 public:
  TcpInterface(KernelPort& port, const LinkProperties& link);
  TcpInterface(const TcpInterface&) = delete;
  ~TcpInterface() { port_.on_tcp_queue_drained = {}; }

  void send_frame(LinkAddress destination, AccessCategory category, const TcpHeader& header,
                  const Buffer& payload = {}) {
    port_.send_tcp_frame(destination, build_tcp_frame(header, payload), select_queue(category));
  }
  void schedule_flow(TcpFlow& flow, AccessCategory category);

  /// Connections persist, so a response starts with the round-trip time of earlier ones.
  void record_round_trip(Duration sample) { round_trip_ = (7 * round_trip_ + sample) / 8; }
  Duration get_probe_timeout() const;

 private:
  AccessCategory select_queue(AccessCategory category) const {
    return has_access_categories_ ? category : AccessCategory::best_effort;
  }
  void fill_radio_queue();

  KernelPort& port_;
  bool has_access_categories_;
  std::size_t batch_frame_count_;
  std::size_t target_queue_depth_;
  Duration round_trip_ = 100ms;
  std::array<boost::intrusive::list<TcpFlow, boost::intrusive::constant_time_size<false>>,
             kAccessCategoryCount>
      flows_;
};

}  // namespace ridgecast::testbed

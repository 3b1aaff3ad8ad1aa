#pragma once

#include "base/result.hpp"
#include "base/scheduler.hpp"
#include "link/message_link.hpp"
#include "testbed/tcp/tcp_interface.hpp"

namespace ridgecast::testbed {

struct TcpRequest {
  Neighbor server;
  Buffer payload;  ///< Must fit in one frame.
  AccessCategory category = AccessCategory::best_effort;
  /// There is no open connection to `server`, so a handshake comes first.
  bool needs_connection = false;
  /// The client probes a server that has been silent for this long.
  std::optional<Duration> keepalive_period;
};

/// The client's end of one request. Destruction before the end resets the connection.
class ClientExchange : public boost::intrusive::list_base_hook<
                           boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  /// `on_done` gets the whole response, or ErrorCode::no_route if the server resets the connection.
  /// The exchange has no timeout of its own.
  ClientExchange(Scheduler& scheduler, TcpInterface& interface, std::uint32_t id,
                 TcpRequest request, Callback<Slices> on_done);
  ~ClientExchange();

  std::uint32_t get_id() const { return id_; }
  Neighbor get_server() const { return request_.server; }
  /// Returns when the first frame of the response arrived.
  std::optional<TimePoint> get_response_start() const { return response_start_; }
  /// Returns for how long the server has left a SYN, the request or a keepalive unanswered.
  Duration get_unanswered_time() const;

  /// May call `on_done`.
  void on_frame_received(const TcpHeader& header, const Buffer& payload);

 private:
  void send_pending_frame();
  void on_data(const TcpHeader& header, const Buffer& payload);

  Scheduler& scheduler_;
  TcpInterface& interface_;
  std::uint32_t id_;
  TcpRequest request_;
  Callback<Slices> on_done_;
  /// What the timer sends: `syn`, then `request`, then `keepalive`.
  TcpHeader::Type pending_type_;
  std::optional<TimePoint> unanswered_since_;
  std::optional<TimePoint> response_start_;
  Slices slices_;
  TcpHeader ack_;
  unsigned unacknowledged_count_ = 0;
  Timer timer_;
};

}  // namespace ridgecast::testbed

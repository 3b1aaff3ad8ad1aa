#pragma once

#include "base/result.hpp"
#include "base/scheduler.hpp"
#include "link/message_link.hpp"
#include "testbed/tcp/tcp_interface.hpp"
#include "testbed/tcp/tcp_scoreboard.hpp"

namespace ridgecast::testbed {

struct TcpResponse {
  Slices slices;  ///< At least one.
  /// Absent: that of the listening socket.
  std::optional<AccessCategory> category;
  /// For airtime accounting: the index of the first slice of each enhancement layer.
  std::vector<std::size_t> layer_starts;
};

/// The server's end of one request. It ends when the client has acknowledged the whole response,
/// has reset the connection, or has acknowledged nothing for three seconds.
class ServerExchange final : TcpFlow {
 public:
  /// `on_ended` must destroy the exchange.
  ServerExchange(Scheduler& scheduler, TcpInterface& interface, Neighbor client, std::uint32_t id,
                 AccessCategory category, std::function<void()> on_ended);

  Neighbor get_client() const { return client_; }
  /// Keeps `operation` until the exchange ends.
  void hold_operation(OperationHandle operation) { operations_.push_back(std::move(operation)); }
  void send_response(TcpResponse response);
  std::size_t get_outstanding_bytes() const { return scoreboard_.get_outstanding_bytes(); }

  /// May end the exchange.
  void on_frame_received(const TcpHeader& header);

 private:
  struct TimedTransmission {
    std::uint32_t number = 0;
    TimePoint sent_at;
  };

  bool send_frames(std::size_t max_frame_count) override;
  void acknowledge_request();
  void on_ack(const TcpHeader& ack);
  void on_timer();
  bool has_response() const { return !scoreboard_.is_complete(); }

  Scheduler& scheduler_;
  TcpInterface& interface_;
  Neighbor client_;
  std::uint32_t id_;
  std::function<void()> on_ended_;
  AccessCategory category_;
  std::vector<std::size_t> layer_starts_;
  TcpScoreboard scoreboard_;
  std::optional<TimedTransmission> timed_transmission_;
  std::optional<TimePoint> unacknowledged_since_;
  unsigned timeout_count_ = 0;
  Timer timer_;
  std::vector<OperationHandle> operations_;
};

}  // namespace ridgecast::testbed

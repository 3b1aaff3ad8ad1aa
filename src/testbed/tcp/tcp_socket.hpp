#pragma once

#include <memory>

#include "base/scheduler.hpp"
#include "link/message_link.hpp"
#include "testbed/tcp/tcp_interface.hpp"
#include "testbed/tcp/tcp_receiver.hpp"
#include "testbed/tcp/tcp_sender.hpp"

namespace ridgecast::testbed {

class TcpHost;

/// Each is optional, and may write to the socket, replace its handlers or destroy it. No function
/// of the socket calls one.
struct TcpHandlers {
  /// The handshake of TcpHost::connect() has ended.
  std::function<void()> on_connected;
  /// The peer's next message has arrived whole.
  std::function<void(Slices)> on_message;
  /// TcpSocket::get_partial_message() has grown.
  std::function<void()> on_progress;
  /// The peer has reset the connection, or a timeout has ended it.
  std::function<void()> on_closed;
};

/// One end of a persistent connection (rule 12), with TCP_NODELAY. It must not outlive its host.
class TcpSocket final : TcpFlow {
 public:
  /// Resets the connection.
  ~TcpSocket() override;

  void set_handlers(TcpHandlers handlers);
  /// Queues `message` behind the earlier ones, also before the handshake has ended. Shares its
  /// buffers. A closed socket discards it.
  void write(TcpMessage message);
  /// As IP_TOS: applies to every frame from now on.
  void set_category(AccessCategory category) { category_ = category; }
  /// Applies to every timer that starts from now on.
  /// The route's `initcwnd`. Call it before the first write.
  void set_initial_window(std::size_t frame_count) { sender_.set_initial_window(frame_count); }
  void set_settings(const TcpSettings& settings) { sender_.set_settings(settings); }
  /// As TCP_USER_TIMEOUT: closes the socket once get_unanswered_time() reaches `timeout`.
  void set_user_timeout(Duration timeout);
  /// Sends a reset and drops what is queued, apart from the frames that the radio already has.
  /// Calls no handler.
  void abort();

  bool is_connected() const { return state_ == State::connected; }
  bool is_closed() const { return state_ == State::closed; }
  /// For the socket of TcpHost::connect_to_pole() it is unspecified, as a page cannot know it.
  Neighbor get_peer() const { return peer_; }
  /// SIOCOUTQ: returns the written bytes that the peer has not acknowledged in order.
  std::size_t get_outstanding_bytes() const { return sender_.get_outstanding_bytes(); }
  /// As from TCP_INFO: returns for how long a SYN or transmitted data has had no acknowledgement.
  Duration get_unanswered_time() const;
  /// Returns what has arrived in order of the incomplete message. It stays after the socket closes.
  const Slices& get_partial_message() const { return receiver_.get_partial_message(); }
  std::size_t get_partial_size() const { return receiver_.get_partial_size(); }

 private:
  friend class TcpHost;
  enum class State : std::uint8_t { handshake, connected, closed };
  enum class Role : std::uint8_t { server, client, pole_client };

  /// Sends the SYN or the SYN-ACK.
  TcpSocket(TcpHost& host, Role role, Neighbor peer, std::uint32_t id, AccessCategory category,
            const TcpSettings& settings = {});

  bool send_frames(std::size_t max_frame_count) override;
  LinkAddress get_destination() const override { return peer_.address; }
  AccessCategory get_category() const override { return category_; }

  /// May destroy the socket, like the handlers that it calls.
  void on_frame_received(const TcpHeader& header, const Buffer& payload);
  void finish_handshake();
  void on_data(const TcpHeader& header, const Buffer& payload);
  /// Returns false if the handler destroyed or closed the socket.
  bool call_handler(auto TcpHandlers::*handler, auto&&... arguments);
  void on_timer();
  void on_handshake_timer();
  /// Schedules the transmissions and the timer that the sender's state needs.
  void resume_sender();
  void start_timer();
  void send_frame(TcpHeader header, const Buffer& payload = {});
  void close_socket();
  TimePoint now() const;

  TcpHost& host_;
  Role role_;
  State state_ = State::handshake;
  AccessCategory category_;
  Neighbor peer_;
  std::uint32_t id_;
  std::shared_ptr<const TcpHandlers> handlers_;
  /// While a handler runs, the destructor sets it.
  bool* is_destroyed_ = nullptr;
  TcpSender sender_;
  TcpReceiver receiver_;
  /// Linux's tcp_retries2 gives about this much.
  Duration user_timeout_ = 924s;
  TimePoint handshake_start_;
  unsigned handshake_retry_count_ = 0;
  unsigned unacknowledged_count_ = 0;
  /// Linux's ping-pong mode: a reply is expected to carry the acknowledgement of a message.
  bool is_interactive_ = false;
  TimePoint data_received_at_ = TimePoint::min();
  TimePoint delayed_ack_time_ = TimePoint::max();
  /// It can expire before anything is due.
  Timer timer_;
};

}  // namespace ridgecast::testbed

#include "testbed/tcp/tcp_socket.hpp"

#include <utility>

#include "testbed/tcp/tcp_host.hpp"

namespace ridgecast::testbed {
namespace {

using Type = TcpHeader::Type;

constexpr unsigned kFramesPerAck = 2;
constexpr Duration kDelayedAckTimeout = 40ms;
constexpr unsigned kMaxSynRetries = 6;

}  // namespace

TcpSocket::TcpSocket(TcpHost& host, Role role, Neighbor peer, std::uint32_t id,
                     AccessCategory category, const TcpSettings& settings)
    : host_(host),
      role_(role),
      category_(category),
      peer_(peer),
      id_(id),
      handshake_start_(now()),
      timer_(host.scheduler_, [this] { on_timer(); }) {
  set_settings(settings);
  host_.sockets_.emplace(TcpHost::get_key(*this), this);
  send_frame({role == Role::server ? Type::syn_ack : Type::syn});
  timer_.start_after(settings.syn_timeout);
}

TcpSocket::~TcpSocket() {
  abort();
  if (is_destroyed_ != nullptr) *is_destroyed_ = true;
}

TimePoint TcpSocket::now() const { return host_.scheduler_.now(); }

void TcpSocket::set_handlers(TcpHandlers handlers) {
  handlers_ = std::make_shared<const TcpHandlers>(std::move(handlers));
}

bool TcpSocket::call_handler(auto TcpHandlers::*handler, auto&&... arguments) {
  if (!handlers_ || !(*handlers_.*handler)) return true;
  const std::shared_ptr<const TcpHandlers> handlers = handlers_;
  bool is_destroyed = false;
  is_destroyed_ = &is_destroyed;
  (*handlers.*handler)(std::forward<decltype(arguments)>(arguments)...);
  if (is_destroyed) return false;
  is_destroyed_ = nullptr;
  return !is_closed();
}

void TcpSocket::write(TcpMessage message) {
  if (is_closed()) return;
  is_interactive_ |= data_received_at_ > now() - kDelayedAckTimeout;
  sender_.append_message(std::move(message));
  if (is_connected()) resume_sender();
}

void TcpSocket::set_user_timeout(Duration timeout) {
  user_timeout_ = timeout;
  if (is_connected()) start_timer();
}

void TcpSocket::abort() {
  if (is_connected()) send_frame({Type::reset});
  close_socket();
}

void TcpSocket::close_socket() {
  if (std::exchange(state_, State::closed) == State::closed) return;
  host_.sockets_.erase(TcpHost::get_key(*this));
  sender_ = {};
  timer_.cancel();
  unlink();
}

Duration TcpSocket::get_unanswered_time() const {
  return now() -
         (state_ == State::handshake ? handshake_start_ : sender_.get_wait_start().value_or(now()));
}

void TcpSocket::send_frame(TcpHeader header, const Buffer& payload) {
  header.is_from_client = role_ != Role::server;
  header.connection_id = id_;
  receiver_.fill_ack(header);
  unacknowledged_count_ = 0;
  delayed_ack_time_ = TimePoint::max();
  const std::optional<Neighbor> peer = role_ == Role::pole_client ? host_.find_pole_() : peer_;
  if (peer) host_.interfaces_[peer->face]->send_frame(peer->address, category_, header, payload);
}

bool TcpSocket::send_frames(std::size_t max_frame_count) {
  for (; max_frame_count > 0 && sender_.can_send(); --max_frame_count) {
    TcpHeader header{Type::data};
    const Buffer& payload = sender_.take_frame(header, now());
    send_frame(header, payload);
  }
  start_timer();
  return sender_.can_send();
}

void TcpSocket::resume_sender() {
  if (sender_.can_send()) host_.interfaces_[peer_.face]->schedule_flow(*this);
  start_timer();
}

void TcpSocket::start_timer() {
  TimePoint expiry = std::min(delayed_ack_time_, sender_.get_timer_expiry());
  if (const auto start = sender_.get_wait_start())
    expiry = std::min(expiry, *start + user_timeout_);
  if (expiry != TimePoint::max()) timer_.start_no_later_than(std::max(expiry, now()));
}

void TcpSocket::on_timer() {
  if (state_ == State::handshake) return on_handshake_timer();
  if (get_unanswered_time() >= user_timeout_) {
    close_socket();
    call_handler(&TcpHandlers::on_closed);
    return;
  }
  if (now() >= delayed_ack_time_) {
    is_interactive_ = false;
    send_frame({Type::ack});
  }
  if (now() >= sender_.get_timer_expiry()) {
    // A flow that waits for its turn has frames in the kernel's queue.
    sender_.on_timer(
        now(), is_linked() || host_.interfaces_[peer_.face]->is_holding_frames(peer_.address));
  }
  resume_sender();
}

void TcpSocket::on_handshake_timer() {
  if (handshake_retry_count_ == kMaxSynRetries || get_unanswered_time() >= user_timeout_) {
    close_socket();
    call_handler(&TcpHandlers::on_closed);
    return;
  }
  send_frame({role_ == Role::server ? Type::syn_ack : Type::syn});
  const TcpSettings& settings = sender_.get_settings();
  timer_.start_after(std::min(settings.syn_timeout * (1 << ++handshake_retry_count_),
                              settings.max_retransmission_timeout));
}

void TcpSocket::finish_handshake() {
  state_ = State::connected;
  timer_.cancel();
  if (handshake_retry_count_ == 0) sender_.record_round_trip(now() - handshake_start_);
}

void TcpSocket::on_frame_received(const TcpHeader& header, const Buffer& payload) {
  if (header.type == Type::reset) {
    close_socket();
    call_handler(&TcpHandlers::on_closed);
    return;
  }
  if (header.type == Type::syn) return send_frame({is_connected() ? Type::ack : Type::syn_ack});
  if (header.type == Type::syn_ack) send_frame({Type::ack});
  if (state_ == State::handshake) {
    finish_handshake();
    if (!call_handler(&TcpHandlers::on_connected)) return;
  }
  sender_.record_ack(header, now());
  header.type == Type::data ? on_data(header, payload) : resume_sender();
}

void TcpSocket::on_data(const TcpHeader& header, const Buffer& payload) {
  const std::size_t previous_size = receiver_.get_partial_size();
  const bool is_new = receiver_.add_frame(header, payload);
  std::optional<Slices> message = receiver_.take_message();
  data_received_at_ = now();
  // Linux would also acknowledge each frame that is out of order, but the radio model reorders
  // frames that a real link delivers in order.
  if (++unacknowledged_count_ == kFramesPerAck || !is_new || header.is_retransmission ||
      (message && !is_interactive_)) {
    send_frame({Type::ack});
  } else {
    delayed_ack_time_ = now() + kDelayedAckTimeout;
  }
  resume_sender();
  const std::size_t reported_size = message ? 0 : previous_size;
  for (; message; message = receiver_.take_message()) {
    if (!call_handler(&TcpHandlers::on_message, std::move(*message))) return;
  }
  if (receiver_.get_partial_size() > reported_size) call_handler(&TcpHandlers::on_progress);
}

}  // namespace ridgecast::testbed

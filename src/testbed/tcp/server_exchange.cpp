#include "testbed/tcp/server_exchange.hpp"

#include <utility>

namespace ridgecast::testbed {
namespace {

/// Linux's delayed acknowledgement: an earlier response acknowledges the request by itself.
constexpr Duration kRequestAckDelay = 40ms;
constexpr Duration kAckTimeout = 3s;

}  // namespace

ServerExchange::ServerExchange(Scheduler& scheduler, TcpInterface& interface, Neighbor client,
                               std::uint32_t id, AccessCategory category,
                               std::function<void()> on_ended)
    : scheduler_(scheduler),
      interface_(interface),
      client_(client),
      id_(id),
      on_ended_(std::move(on_ended)),
      category_(category),
      timer_(scheduler, [this] { on_timer(); }) {
  timer_.start_after(kRequestAckDelay);
}

void ServerExchange::send_response(TcpResponse response) {
  timer_.cancel();
  category_ = response.category.value_or(category_);
  layer_starts_ = std::move(response.layer_starts);
  scoreboard_ = TcpScoreboard(std::move(response.slices));
  interface_.schedule_flow(*this, category_);
}

void ServerExchange::on_frame_received(const TcpHeader& header) {
  if (header.type == TcpHeader::Type::client_reset) return std::exchange(on_ended_, {})();
  header.type == TcpHeader::Type::data_ack ? on_ack(header) : acknowledge_request();
}

bool ServerExchange::send_frames(std::size_t max_frame_count) {
  TcpHeader header{TcpHeader::Type::data, id_};
  for (; max_frame_count > 0 && scoreboard_.can_send(); --max_frame_count) {
    const Buffer& payload = scoreboard_.take_frame(header);
    header.layer = std::ranges::upper_bound(layer_starts_, header.index) - layer_starts_.begin();
    interface_.send_frame(client_.address, category_, header, payload);
    if (!timed_transmission_) timed_transmission_ = {header.transmission_number, scheduler_.now()};
    if (!unacknowledged_since_) unacknowledged_since_ = scheduler_.now();
  }
  // As in Linux, one tail loss probe precedes the retransmission timeouts.
  timer_.start_after(timeout_count_ == 0
                         ? interface_.get_probe_timeout()
                         : std::max(kMinRetransmissionTimeout, 2 * interface_.get_probe_timeout()) *
                               (1 << (timeout_count_ - 1)));
  return scoreboard_.can_send();
}

void ServerExchange::acknowledge_request() {
  interface_.send_frame(client_.address, category_, {TcpHeader::Type::request_ack, id_});
}

void ServerExchange::on_ack(const TcpHeader& ack) {
  if (timed_transmission_ && ack.transmission_number >= timed_transmission_->number) {
    interface_.record_round_trip(scheduler_.now() - timed_transmission_->sent_at);
    timed_transmission_.reset();
  }
  if (scoreboard_.record_ack(ack)) {
    if (scoreboard_.is_complete()) return std::exchange(on_ended_, {})();
    unacknowledged_since_.reset();
    timeout_count_ = 0;
    timer_.start_after(interface_.get_probe_timeout());
  }
  if (scoreboard_.can_send()) interface_.schedule_flow(*this, category_);
}

void ServerExchange::on_timer() {
  if (!has_response()) return acknowledge_request();
  if (unacknowledged_since_ && scheduler_.now() >= *unacknowledged_since_ + kAckTimeout)
    return std::exchange(on_ended_, {})();
  // A flow that waits for its turn starts the timer again when it sends.
  if (is_linked()) return;
  ++timeout_count_;
  scoreboard_.record_timeout();
  interface_.schedule_flow(*this, category_);
}

}  // namespace ridgecast::testbed

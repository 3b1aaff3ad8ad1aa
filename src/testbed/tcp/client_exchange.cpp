#include "testbed/tcp/client_exchange.hpp"

#include <utility>

namespace ridgecast::testbed {
namespace {

constexpr unsigned kFramesPerAck = 2;

}  // namespace

ClientExchange::ClientExchange(Scheduler& scheduler, TcpInterface& interface, std::uint32_t id,
                               TcpRequest request, Callback<Slices> on_done)
    : scheduler_(scheduler),
      interface_(interface),
      id_(id),
      request_(std::move(request)),
      on_done_(std::move(on_done)),
      pending_type_(request_.needs_connection ? TcpHeader::Type::syn : TcpHeader::Type::request),
      ack_{TcpHeader::Type::data_ack, id},
      timer_(scheduler, [this] { send_pending_frame(); }) {
  send_pending_frame();
}

ClientExchange::~ClientExchange() {
  if (!on_done_) return;
  interface_.send_frame(request_.server.address, request_.category,
                        {TcpHeader::Type::client_reset, id_});
}

Duration ClientExchange::get_unanswered_time() const {
  return scheduler_.now() - unanswered_since_.value_or(scheduler_.now());
}

void ClientExchange::send_pending_frame() {
  if (!unanswered_since_) unanswered_since_ = scheduler_.now();
  interface_.send_frame(request_.server.address, request_.category, {pending_type_, id_},
                        pending_type_ == TcpHeader::Type::request ? request_.payload : Buffer());
  timer_.start_after(std::max(kMinRetransmissionTimeout, get_unanswered_time()));
}

void ClientExchange::on_frame_received(const TcpHeader& header, const Buffer& payload) {
  using enum TcpHeader::Type;
  if (!on_done_ || (header.type == syn_ack && pending_type_ != syn)) return;
  timer_.cancel();
  unanswered_since_.reset();
  if (header.type == server_reset) {
    return std::exchange(on_done_,
                         {})(make_error(ErrorCode::no_route, "the server reset the connection"));
  }
  pending_type_ = header.type == syn_ack ? request : keepalive;
  if (header.type == syn_ack) return send_pending_frame();
  if (request_.keepalive_period) timer_.start_after(*request_.keepalive_period);
  if (header.type == data) on_data(header, payload);
}

void ClientExchange::on_data(const TcpHeader& header, const Buffer& payload) {
  if (!response_start_) response_start_ = scheduler_.now();
  slices_.resize(header.frame_count);
  ack_.transmission_number = std::max(ack_.transmission_number, header.transmission_number);
  const bool is_duplicate = !std::exchange(slices_.at(header.index), payload).empty();
  if (!is_duplicate) ack_.received_mask.set(header.index - ack_.index);
  for (; ack_.received_mask[0]; ack_.received_mask >>= 1) ++ack_.index;

  const bool is_complete = ack_.index == slices_.size();
  if (++unacknowledged_count_ == kFramesPerAck || header.is_retransmission || is_complete) {
    unacknowledged_count_ = 0;
    interface_.send_frame(request_.server.address, request_.category, ack_);
  }
  if (!is_complete) return;
  timer_.cancel();
  unlink();
  std::exchange(on_done_, {})(std::move(slices_));
}

}  // namespace ridgecast::testbed

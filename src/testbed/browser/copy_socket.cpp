#include "testbed/browser/copy_socket.hpp"

#include "sharing/phone_copies.hpp"

namespace ridgecast::testbed {
namespace {

/// No HttpQuery starts with this byte.
constexpr std::uint8_t kUpgradeMarker = 0xff;
constexpr std::size_t kUpgradeSize = 250;
constexpr std::size_t kMaxSessionCount = 256;
constexpr Duration kMaxRetryDelay = 60s;

}  // namespace

PageCopySocket::PageCopySocket(HttpHost& host, const sharing::CopyStore& store)
    : host_(host),
      server_(host.node.get_environment(), store, NodeConfig().sharing_kbps,
              std::bind_front(&PageCopySocket::send_message, this)) {}

void PageCopySocket::send_message(const sharing::Message& message) {
  if (!std::holds_alternative<sharing::CopyOffer>(message)) {
    if (socket_) socket_->write({{Buffer(encode_message(message))}});
    return;
  }
  if (!socket_) {
    if (host_.now() < next_attempt_at_) return;
    socket_ = host_.tcp.connect_to_pole();
    const auto on_message = [this](const Slices& slices) {
      retry_delay_ = {};
      server_.on_pole_message(slices[0]);
    };
    const auto on_closed = [this] {
      socket_.reset();
      retry_delay_ = std::clamp<Duration>(2 * retry_delay_, 1s, kMaxRetryDelay);
      next_attempt_at_ = host_.now() + retry_delay_;
    };
    socket_->set_handlers({.on_message = on_message, .on_closed = on_closed});
    socket_->write({{Buffer(Bytes(std::min(kUpgradeSize, host_.slice_size), kUpgradeMarker))}});
  }
  auto offer = std::get<sharing::CopyOffer>(message);
  while (encode_message(offer).size() > host_.slice_size) offer.ranges.pop_back();
  socket_->write({{Buffer(encode_message(offer))}});
}

struct PoleCopySockets::Session final : Operation {
  Session(PoleCopySockets& sockets, const ServerExchange& connection)
      : owner(sockets), exchange(connection) {
    owner.sessions_.insert(&exchange);
  }
  ~Session() override {
    owner.sessions_.erase(&exchange);
    owner.host_.node.get_transport().get_phone_copies()->remove_phone(&exchange);
  }

  PoleCopySockets& owner;
  const ServerExchange& exchange;
};

bool PoleCopySockets::try_serve_message(ServerExchange& exchange, const Buffer& bytes) {
  sharing::PhoneCopies* copies = host_.node.get_transport().get_phone_copies();
  if (!sessions_.contains(&exchange)) {
    if (*bytes.begin() != kUpgradeMarker) return false;
    if (copies == nullptr || sessions_.size() >= kMaxSessionCount) {
      exchange.get_socket().abort();
    } else {
      exchange.hold_operation(std::make_unique<Session>(*this, exchange));
    }
    return true;
  }
  const auto send_message = [&exchange](const sharing::Message& message) {
    if (const auto* reply = std::get_if<sharing::OfferReply>(&message)) {
      exchange.set_idle_timeout(reply->next_offer_delay_s * 1s +
                                sharing::PhoneCopies::kOfferGracePeriod);
    }
    exchange.send_response({{{Buffer(encode_message(message))}}});
  };
  copies->on_message(
      &exchange,
      {send_message, static_cast<std::uint16_t>(host_.slice_size - sharing::kChunkHeaderSize),
       /*is_reliable=*/true},
      bytes);
  return true;
}

}  // namespace ridgecast::testbed

#include "testbed/browser/copy_socket.hpp"

#include <utility>

#include "sharing/phone_copies.hpp"
#include "testbed/browser/browser_connection.hpp"

namespace ridgecast::testbed {
namespace {

/// No HttpQuery starts with this byte.
constexpr std::uint8_t kOfferMarker = 0xff;

}  // namespace

PageCopySocket::PageCopySocket(HttpHost& host, const sharing::CopyStore& store)
    : host_(host),
      server_(host.node.get_environment(), store, NodeConfig().sharing_kbps,
              std::bind_front(&PageCopySocket::send_message, this)) {
  const auto serve_read = [this](ServerExchange& exchange, const Buffer& request) {
    server_.on_pole_message(request);
    chunks_.resize(std::max<std::size_t>(chunks_.size(), 1));
    exchange.send_response({std::exchange(chunks_, {})});
  };
  host.tcp.start_server(serve_read, AccessCategory::best_effort);
}

void PageCopySocket::send_message(const sharing::Message& message) {
  if (std::holds_alternative<sharing::CopyChunk>(message)) {
    chunks_.emplace_back(encode_message(message));
    return;
  }
  const std::optional<Neighbor> previous_pole = std::exchange(pole_, find_pole(host_));
  if (!pole_) return;
  auto offer = std::get<sharing::CopyOffer>(message);
  while (encode_message(offer).size() >= host_.slice_size) offer.ranges.pop_back();
  Bytes request = encode_message(offer);
  request.insert(request.begin(), kOfferMarker);
  offer_ = host_.tcp.send_request(
      {.server = *pole_, .payload = Buffer(request), .needs_connection = pole_ != previous_pole},
      [this](const Result<Slices>& reply) {
        if (reply) server_.on_pole_message(reply->front());
        offer_.reset();
      });
}

bool PoleCopySockets::try_serve_offer(ServerExchange& exchange, const Buffer& request) {
  if (request.empty() || *request.begin() != kOfferMarker) return false;
  on_message(exchange.get_client(), ByteSpan(request).subspan(1));
  exchange.send_response({{std::exchange(offer_reply_, {})}});
  return true;
}

void PoleCopySockets::on_message(Neighbor page, ByteSpan bytes) {
  sharing::PhoneCopies* copies = host_.node.get_transport().get_phone_copies();
  if (copies == nullptr || bytes.empty()) return;
  copies->on_message(page,
                     {std::bind_front(&PoleCopySockets::send_message, this, page),
                      static_cast<std::uint16_t>(host_.slice_size - sharing::kChunkHeaderSize),
                      /*is_reliable=*/true},
                     bytes);
}

void PoleCopySockets::send_message(Neighbor page, const sharing::Message& message) {
  Buffer bytes(encode_message(message));
  if (std::holds_alternative<sharing::OfferReply>(message)) {
    offer_reply_ = std::move(bytes);
    return;
  }
  const auto read = reads_.emplace(reads_.end());
  read->timeout_timer.emplace(host_.get_scheduler(), [this, read] { reads_.erase(read); })
      .start_after(kSegmentDuration);
  read->exchange = host_.tcp.send_request({page, std::move(bytes)},
                                          [this, page, read](const Result<Slices>& chunks) {
                                            for (const Buffer& chunk : chunks.value_or(Slices()))
                                              on_message(page, chunk);
                                            reads_.erase(read);
                                          });
}

}  // namespace ridgecast::testbed

#include "forwarder/peer_discovery.hpp"

#include "forwarder/transport_tuning.hpp"

namespace ridgecast {
namespace {

void broadcast_message(LinkLayer& link, MessageType type, ByteSpan body) {
  for (FaceId face = 0; face < static_cast<FaceId>(link.get_face_count()); ++face) {
    if (link.get_properties(face).is_access)
      link.send_message({face, kBroadcastAddress}, type, body);
  }
}

}  // namespace

PeerDiscovery::PeerDiscovery(Environment& environment, LinkLayer& link, Router& router,
                             const ContentStore* shared_store, std::function<void()> on_peer_found)
    : environment_(environment),
      link_(link),
      router_(router),
      shared_store_(shared_store),
      on_peer_found_(std::move(on_peer_found)),
      offer_timer_(environment.scheduler, [this] {
        broadcast_message(link_, MessageType::peer_offer, encode_peer_message(offer_));
      }) {
  link.set_handler(MessageType::peer_query, std::bind_front(&PeerDiscovery::on_query, this));
  link.set_handler(MessageType::peer_offer, std::bind_front(&PeerDiscovery::on_offer, this));
}

std::optional<Neighbor> PeerDiscovery::find_peer(const HolderQuery& query, bool accepts_forwarder) {
  const TimePoint now = environment_.now();
  if (!peer_ && now >= next_query_at_) {
    next_query_at_ =
        now + environment_.random.draw_duration(kTransportTuning.peer_query_interval,
                                                2 * kTransportTuning.peer_query_interval);
    open_query_ = query;
    PeerMessage message{query.key, accepts_forwarder, static_cast<std::uint8_t>(query.layer_count)};
    for (const Rejection& rejection : rejections_) {
      if (now < rejection.expiry) message.rejected_peers.push_back(rejection.address);
    }
    broadcast_message(link_, MessageType::peer_query, encode_peer_message(message));
  }
  return peer_;
}

void PeerDiscovery::reject_peer(Neighbor peer, Duration duration) {
  if (peer_ != peer) return;
  peer_.reset();
  rejections_.push_back({peer.address, environment_.now() + duration});
}

void PeerDiscovery::on_query(Neighbor sender, ByteSpan body) {
  const auto query = decode_peer_message(body);
  if (!query || shared_store_ == nullptr || offer_timer_.is_running() ||
      std::ranges::count(query->rejected_peers, link_.get_properties(sender.face).local_address) >
          0) {
    return;
  }
  Random& random = environment_.random;
  offer_ = {.key = query->key, .layer_count = query->layer_count};
  if (holds_layers({query->key, query->layer_count})) {
    offer_timer_.start_after(random.draw_duration(0ms, kTransportTuning.holder_offer_delay));
  } else if (query->accepts_forwarder && router_.find_pole()) {
    offer_timer_.start_after(random.draw_duration(kTransportTuning.holder_offer_delay,
                                                  kTransportTuning.forwarder_offer_delay));
  }
}

void PeerDiscovery::on_offer(Neighbor sender, ByteSpan body) {
  const auto offer = decode_peer_message(body);
  if (!offer) return;
  // A rare offer survives suppression, so that a rejected phone cannot silence all the others.
  if (offer->key == offer_.key && offer->layer_count >= offer_.layer_count &&
      environment_.random.draw_index(8) != 0)
    offer_timer_.cancel();
  const bool is_rejected = std::ranges::any_of(rejections_, [&](const Rejection& rejection) {
    return rejection.address == sender.address && environment_.now() < rejection.expiry;
  });
  if (open_query_ != HolderQuery{offer->key, offer->layer_count} || is_rejected) return;
  peer_ = sender;
  open_query_.reset();
  on_peer_found_();
}

bool PeerDiscovery::holds_layers(const HolderQuery& query) const {
  const CachedSegment* segment = shared_store_->find_segment(query.key);
  return segment != nullptr &&
         segment->get_complete_layer_count() >= std::max(query.layer_count, 1U);
}

}  // namespace ridgecast

#pragma once

#include "directory/record_store.hpp"

namespace ridgecast::directory {

/// What the directory's protocols share: the node's parts, and typed messages on its links.
struct Context {
  Environment& environment;
  MessageLink& link;
  NeighborView& neighbors;
  RecordStore& store;
  /// See Directory::set_route_check().
  std::function<bool(NodeId)> is_reachable = [](NodeId) { return true; };

  /// See CatalogPage::offline_feeds.
  std::vector<StreamId> list_offline_feeds(std::span<const StreamPtr> streams) const {
    std::vector<StreamId> feeds;
    for (const StreamPtr& stream : streams) {
      if (stream->is_running_feed() && !is_reachable(stream->origin)) feeds.push_back(stream->id);
    }
    return feeds;
  }

  template <typename Message>
  void send_message(Neighbor destination, const Message& message) const {
    link.send_message(destination, Message::kType, encode_message(message));
  }

  /// Broadcasts `message` on each face whose LinkProperties satisfy `is_selected`.
  template <typename Message, typename Predicate>
  void broadcast_message(const Predicate& is_selected, const Message& message) const {
    for (std::size_t index = 0; index < link.get_face_count(); ++index) {
      const auto face = static_cast<FaceId>(index);
      if (std::invoke(is_selected, link.get_properties(face))) {
        send_message({face, kBroadcastAddress}, message);
      }
    }
  }

  template <typename Message, typename Handler>
  void set_handler(Handler handler) const {
    link.set_handler(Message::kType, [this, handler](Neighbor sender, ByteSpan body) {
      const auto message = decode_message<Message>(body);
      if (!message) return environment.counters.increment("drop.directory_message_malformed");
      handler(sender, *message);
    });
  }

  /// As set_handler(), for messages that only a pole or publisher may send.
  template <typename Message, typename Handler>
  void set_backbone_handler(Handler handler) const {
    set_handler<Message>([this, handler](Neighbor sender, const Message& message) {
      if (neighbors.get_neighbor_role(sender)) return handler(sender, message);
      environment.counters.increment("drop.directory_sender_unauthenticated");
    });
  }

  bool is_pole(Neighbor neighbor) const {
    return neighbors.get_neighbor_role(neighbor) == KeyRole::pole;
  }

  /// Adds the records that `sender` has sent, and returns the new ones.
  Bundle add_records(Neighbor sender, const Bundle& records) const {
    return store.add_records(records, neighbors.get_neighbor_role(sender));
  }

  std::vector<Neighbor> list_pole_neighbors() const {
    std::vector<Neighbor> poles;
    for (const NeighborInfo& info : neighbors.list_neighbors()) {
      if (is_pole(info.neighbor)) poles.push_back(info.neighbor);
    }
    return poles;
  }

  const FingerprintSet& get_fingerprints() const { return store.get_index().get_fingerprints(); }

  /// Returns a random nonce that is never 0.
  std::uint32_t draw_nonce() const {
    return static_cast<std::uint32_t>(environment.random.draw_bits()) | 1;
  }
};

}  // namespace ridgecast::directory

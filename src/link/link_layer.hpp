#pragma once

#include "base/token_bucket.hpp"
#include "link/face.hpp"
#include "link/fragmentation.hpp"

namespace ridgecast {

/// A received message whose credential has not been verified.
struct UnverifiedMessage {
  Neighbor sender;
  MessageType type{};
  ByteSpan body;
  /// The part of the frame that holds the message and its credential.
  ByteSpan section;
  const Buffer& fragment;
  TimePoint received_at;
};

/// A node's faces, and the authentication and dispatch of what they receive.
class LinkLayer final : public MessageLink {
 public:
  /// Gets a message together with the fragment of its frame.
  using DataHandler = std::function<void(Neighbor sender, ByteSpan body, const Buffer& fragment)>;
  using VerificationFilter = std::function<bool(const UnverifiedMessage&)>;
  using PacketHandler = std::function<void(Neighbor sender, const Frame& frame)>;

  LinkLayer(Environment& environment, const std::vector<LinkDevice*>& devices,
            NodeRole role = NodeRole::phone);

  Face& get_face(FaceId face) { return *faces_[face]; }
  std::size_t get_face_count() const override { return faces_.size(); }
  const LinkProperties& get_properties(FaceId face) const override {
    return faces_[face]->get_properties();
  }
  const LinkStatistics& get_statistics(FaceId face) override {
    return faces_[face]->get_statistics();
  }
  const ChannelState& get_channel(FaceId face) override { return faces_[face]->get_channel(); }

  void send_message(Neighbor destination, MessageType type, ByteSpan body) override {
    if (message_filter_ && !message_filter_(destination, type, body.size())) return;
    get_face(destination.face).send_message(destination.address, type, body);
  }
  void set_message_filter(const MessageFilter& filter) override { message_filter_ = filter; }
  /// See Face::send_packet().
  bool send_packet(Neighbor destination, Frame frame) {
    return get_face(destination.face).send_packet(destination.address, std::move(frame));
  }

  void set_contenders(FaceId face, ContenderEstimate contenders) override {
    get_face(face).get_estimator().set_contenders(contenders);
  }
  void set_link_lossy(Neighbor neighbor, bool is_lossy) override {
    get_face(neighbor.face).get_lossy_outbox().set_lossy(neighbor.address, is_lossy);
  }
  bool try_admit_refusal(Neighbor requester) override;
  bool has_failed_since(Neighbor neighbor, TimePoint time) override;
  void record_crowd_size(FaceId face, double viewer_count) override;
  void set_handler(MessageType type, Handler handler) override;
  void set_data_handler(MessageType type, DataHandler handler);
  /// `handler` gets each reassembled frame that has no message: an Interest, Data or a Nack.
  void set_packet_handler(PacketHandler handler) { packet_handler_ = std::move(handler); }

  bool has_packet_handler() const { return packet_handler_ != nullptr; }

  /// Until this call, the node creates no credentials and drops the messages that need one.
  void set_authenticator(MessageAuthenticator& authenticator);
  /// `filter` sees each message that needs a credential. If it returns false, the message is
  /// neither verified nor delivered.
  void set_verification_filter(VerificationFilter filter) { filter_ = std::move(filter); }
  /// Returns the sender of `message`, or nothing if it is forged, altered or replayed.
  std::optional<Neighbor> authenticate_sender(const UnverifiedMessage& message);
  /// Passes a message to its handler with no authentication.
  void deliver_message(Neighbor sender, MessageType type, ByteSpan body, const Buffer& fragment);

  void on_frame_received(Neighbor sender, const Frame& frame);

 private:
  void dispatch_frame(Neighbor sender, const Frame& frame);

  std::array<DataHandler, kMessageTypeCount> handlers_;
  Environment& environment_;
  std::vector<std::unique_ptr<Face>> faces_;
  std::vector<Reassembler> reassemblers_;
  PacketHandler packet_handler_;
  MessageAuthenticator* authenticator_ = nullptr;
  VerificationFilter filter_;
  MessageFilter message_filter_;
  TokenBucketTable refusal_budgets_{251, {300ms, 24}};
};

}  // namespace ridgecast

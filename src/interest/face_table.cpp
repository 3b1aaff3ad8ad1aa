#include "interest/face_table.hpp"

#include "link/link_layer.hpp"

namespace ridgecast::interest {

Application FaceTable::add_application(FaceScope scope, InterestPlane::PacketSender sender) {
  senders_.emplace(next_id_, std::move(sender));
  return {next_id_++, scope};
}

void FaceTable::send_packet(const Endpoint& destination, const Buffer& packet,
                            const LinkHeader& header) {
  if (const auto neighbor = destination.to_neighbor()) {
    link_.send_packet(*neighbor, build_plain_frame(header, packet));
    return;
  }
  const auto sender = senders_.find(destination.to_application()->id);
  if (sender == senders_.end()) return;
  if (header.pit_token.empty() && !header.nack) return sender->second(packet);
  encoding_buffer_.clear();
  encode_frame(build_plain_frame(header, packet), encoding_buffer_);
  sender->second(encoding_buffer_);
}

void FaceTable::send_nack(const Endpoint& destination, const ndn::Interest& interest,
                          const LinkHeader& header) {
  const auto neighbor = destination.to_neighbor();
  if (!neighbor || link_.try_admit_refusal(*neighbor))
    send_packet(destination, ndn::encode_interest(interest), header);
}

}  // namespace ridgecast::interest

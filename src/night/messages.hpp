#pragma once

#include "night/guardians.hpp"

namespace ridgecast::night {

inline constexpr std::size_t kMaxLinkCount = 128;

enum class MessageType : std::uint8_t {
  query,
  status,   ///< Answers a query.
  request,  ///< Asks the receiver to stay awake for `duration`.
  grant,
  refusal,
  release,  ///< Cancels a request.
  notice,   ///< The sender sleeps for `duration`.
};

/// A datagram of DatagramPort::night, which its source signs.
struct Message {
  MessageType type = MessageType::query;
  /// Counts the attempts of the pole that is to sleep.
  std::uint32_t sequence = 0;
  Duration duration{};
  /// Without its `id`. Only a status has `links`.
  Candidate sender;
};

Bytes encode_message(const Message& message);
std::optional<Message> decode_message(ByteSpan bytes);

}  // namespace ridgecast::night

#pragma once

#include "link/message_authenticator.hpp"

// A section is the header fields of a frame that are meant for one addressee: a credential, if
// there is one, and the messages that it covers.

namespace ridgecast {

/// Prepends a credential to `frame` if one of its messages needs one. A frame with addressees is
/// left alone, because its sections were sealed before they were packed.
void seal_section(MessageAuthenticator& authenticator, Neighbor destination, Frame& frame);

/// Returns the prefix of `fields` that precedes the first addressee.
ByteSpan get_first_section(ByteSpan fields);

SenderClaim decode_claim(Neighbor sender, ByteSpan section, const Buffer& fragment,
                         TimePoint received_at);

}  // namespace ridgecast

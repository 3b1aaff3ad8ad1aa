#pragma once

#include <algorithm>

#include "base/buffer.hpp"
#include "base/identifiers.hpp"

namespace ridgecast {

/// Selects among the unicast frames that a monitor interface hears between other nodes on the
/// device's UDP port. It compares only bytes at bounded offsets, so that a classic BPF program of
/// at most 4,096 instructions can apply it in the kernel. See docs/reference/devices.md.
struct CaptureFilter {
  static constexpr std::size_t kMaxSenderCount = 64;
  static constexpr std::size_t kMaxPrefixCount = 128;
  static constexpr std::size_t kMaxPrefixSize = 24;

  bool accepts_sender(LinkAddress sender) const {
    return senders.empty() || std::ranges::find(senders, sender) != senders.end();
  }
  bool accepts_fields(ByteSpan fields) const {
    return field_prefixes.empty() || std::ranges::any_of(field_prefixes, [&](const Bytes& prefix) {
             return prefix.size() <= fields.size() &&
                    std::equal(prefix.begin(), prefix.end(), fields.begin());
           });
  }
  /// Brings the filter within the limits above. It then passes all that it passed before, and more.
  void widen_to_limits() {
    if (senders.size() > kMaxSenderCount) senders.clear();
    if (field_prefixes.size() > kMaxPrefixCount) field_prefixes.clear();
    for (Bytes& prefix : field_prefixes) prefix.resize(std::min(prefix.size(), kMaxPrefixSize));
  }
  bool operator==(const CaptureFilter&) const = default;

  /// Empty: any sender.
  std::vector<LinkAddress> senders;
  /// Frame::fields must start with one of these, such as a symbol's header up to its stream.
  /// Empty: any frame.
  std::vector<Bytes> field_prefixes;
};

}  // namespace ridgecast

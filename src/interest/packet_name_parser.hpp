#pragma once

#include "content/naming.hpp"

namespace ridgecast::interest {

/// parse_packet_name() with header prediction: the names of consecutive chunks differ only in their
/// last byte, so most need no parsing and no hash.
class PacketNameParser {
 public:
  std::optional<PacketName> parse_name(const ndn::Name& name) {
    const std::string_view value = to_string_view(name.get_value());
    if (chunk_ && value.size() == stem_.size() + 1 && value.starts_with(stem_)) {
      chunk_->number = (chunk_->number & ~0xffU) | name.get_value().back();
      return chunk_;
    }
    const auto parsed = parse_packet_name(name);
    if (parsed && name.get_component(name.size() - 1).type == ndn::component_type::kSegment) {
      stem_ = value.substr(0, value.size() - 1);
      chunk_ = parsed;
    }
    return parsed;
  }

 private:
  std::string stem_;  ///< The name of `chunk_`, without its last byte.
  std::optional<PacketName> chunk_;
};

}  // namespace ridgecast::interest

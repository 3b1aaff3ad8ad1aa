#pragma once

#include <netlink/genl/genl.h>

#include <cstdint>
#include <optional>

/// Reads generic netlink messages.
namespace ridgecast {

inline std::uint8_t get_netlink_command(nl_msg& message) {
  return genlmsg_hdr(nlmsg_hdr(&message))->cmd;
}

inline const nlattr* find_attribute(nl_msg& message, int type) {
  return nlmsg_find_attr(nlmsg_hdr(&message), GENL_HDRLEN, type);
}

/// `parent` may be null.
inline const nlattr* find_attribute(const nlattr* parent, int type) {
  if (parent == nullptr) return nullptr;
  return nla_find(static_cast<nlattr*>(nla_data(parent)), nla_len(parent), type);
}

template <typename Integer>
std::optional<Integer> find_integer(auto&& parent, int type) {
  const nlattr* attribute = find_attribute(parent, type);
  if (attribute == nullptr) return std::nullopt;
  Integer value = 0;
  nla_memcpy(&value, attribute, sizeof value);
  return value;
}

}  // namespace ridgecast

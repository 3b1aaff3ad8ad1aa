#pragma once

#include <set>

#include "runtime/event_loop.hpp"
#include "testbed/browser/pole_connection.hpp"
#include "testbed/crowd/segment_parser.hpp"
#include "testbed/radio/traffic.hpp"

namespace ridgecast::testbed {

/// What the connections of one process share.
struct CrowdContext {
  EventLoop& loop;
  SegmentParser parser;
  /// The versioned name of each stream that a catalogue has listed, by its ID.
  std::map<std::string, std::string> versioned_names;
  /// The bytes that each pole has delivered since they were last reported.
  std::map<NodeIndex, std::uint64_t> received_bytes;
  /// The longest time for which a complete segment has waited in its socket, in that period.
  Duration longest_read_delay{};
};

class GatewayConnection;

/// One phone's Wi-Fi link, over which its page opens real TCP connections.
///
/// As on a real site, the page is not told of a change of pole. Its connections fall silent in both
/// directions, and one is reset when the page sends on it while the phone is at another pole.
class PhoneLink {
 public:
  PhoneLink(CrowdContext& context, NodeIndex phone) : context_(context), phone_(phone) {}
  PhoneLink(const PhoneLink&) = delete;

  /// `pole` is the one with which the phone can exchange frames from now on, or kNoPole.
  void set_pole(NodeIndex pole);
  /// The result must not outlive this object.
  std::unique_ptr<PoleConnection> open_connection();

 private:
  friend class GatewayConnection;

  CrowdContext& context_;
  NodeIndex phone_;
  NodeIndex pole_ = kNoPole;
  std::set<GatewayConnection*> connections_;
};

}  // namespace ridgecast::testbed

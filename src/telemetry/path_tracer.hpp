#pragma once

#include "routing/router.hpp"
#include "telemetry/path_diagnosis.hpp"

namespace ridgecast::telemetry {

struct HopQuery {
  StreamId feed{};
  std::uint32_t nonce = 0;
  /// The node to which the receiver sends the feed.
  std::optional<NodeId> downstream;
};
BOOST_DESCRIBE_STRUCT(HopQuery, (), (feed, nonce, downstream))

struct HopReply {
  std::uint32_t nonce = 0;
  HopReport report;
};
BOOST_DESCRIBE_STRUCT(HopReply, (), (nonce, report))

/// Follows a feed from a pole to its origin, by asking each node for its HopReport in turn.
class PathTracer {
 public:
  PathTracer(Environment& environment, DatagramTransport& datagrams)
      : environment_(environment), datagrams_(datagrams) {}

  /// Returns the result of a trace that has ended within the last 2 s. Otherwise it starts one,
  /// unless that or too many others are running.
  std::optional<PathDiagnosis> poll_diagnosis(const StreamPtr& feed, NodeId pole);
  void on_reply_received(NodeId source, HopReply reply);

 private:
  struct Trace {
    StreamPtr feed;
    std::vector<PathNode> path;
    std::uint32_t nonce = 0;
    /// Of the last node of `path`.
    unsigned query_count = 0;
    std::optional<TimePoint> ended_at;
  };

  void send_query(Trace& trace);
  void repeat_queries();

  Environment& environment_;
  DatagramTransport& datagrams_;
  std::vector<Trace> traces_;
  Timer repeat_timer_{environment_.scheduler, [this] { repeat_queries(); }};
};

}  // namespace ridgecast::telemetry

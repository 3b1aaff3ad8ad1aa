#include "telemetry/path_tracer.hpp"

#include "telemetry/struct_codec.hpp"

namespace ridgecast::telemetry {
namespace {

constexpr std::size_t kMaxTraceCount = 8;
constexpr std::size_t kMaxPathLength = 128;
/// The hop of interest may lose most frames.
constexpr unsigned kMaxQueryCount = 12;
constexpr Duration kQueryInterval = 400ms;
constexpr Duration kResultLifetime = 2s;

}  // namespace

std::optional<PathDiagnosis> PathTracer::poll_diagnosis(const StreamPtr& feed, NodeId pole) {
  std::erase_if(traces_, [this](const Trace& trace) {
    return trace.ended_at && *trace.ended_at + kResultLifetime < environment_.now();
  });
  for (const Trace& trace : traces_) {
    if (trace.feed->id != feed->id || trace.path.front().id != pole) continue;
    return trace.ended_at ? std::optional(diagnose_path(*feed, trace.path)) : std::nullopt;
  }
  if (traces_.size() == kMaxTraceCount) return std::nullopt;
  traces_.push_back({feed, {{pole}}, static_cast<std::uint32_t>(environment_.random.draw_bits())});
  send_query(traces_.back());
  return std::nullopt;
}

void PathTracer::on_reply_received(NodeId source, HopReply reply) {
  const auto trace = std::ranges::find(traces_, reply.nonce, &Trace::nonce);
  if (trace == traces_.end() || trace->ended_at || trace->path.back().id != source) return;
  const std::optional<NodeId> upstream = reply.report.upstream;
  trace->path.back().report = std::move(reply.report);
  if (!upstream || trace->path.size() == kMaxPathLength) {
    trace->ended_at = environment_.now();
    return;
  }
  trace->path.push_back({*upstream});
  trace->query_count = 0;
  send_query(*trace);
}

void PathTracer::send_query(Trace& trace) {
  ++trace.query_count;
  if (!repeat_timer_.is_running()) repeat_timer_.start_after(kQueryInterval);
  HopQuery query{trace.feed->id, trace.nonce};
  if (trace.path.size() > 1) query.downstream = trace.path[trace.path.size() - 2].id;
  datagrams_.send_datagram(trace.path.back().id, DatagramPort::telemetry,
                           encode_message(MessageType::hop_query, query));
}

void PathTracer::repeat_queries() {
  for (Trace& trace : traces_) {
    if (trace.ended_at) continue;
    if (trace.query_count < kMaxQueryCount) {
      send_query(trace);
    } else {
      trace.ended_at = environment_.now();
    }
  }
}

}  // namespace ridgecast::telemetry

#include "producer/revision_tracker.hpp"

#include "base/storage_codec.hpp"
#include "custody/revision_messages.hpp"

namespace ridgecast::producer {
namespace {

/// The number is the format version.
constexpr std::string_view kPendingRevisionPrefix = "pending-revision/1/";
/// Lets the record reach the poles first.
constexpr Duration kFirstRevisionQueryDelay = 100ms;
constexpr Duration kRevisionQueryInterval = 500ms;
/// Each round asks one more pole, up to this many, because some may never answer.
constexpr std::size_t kMaxQueriedPoleCount = 12;

}  // namespace

RevisionTracker::RevisionTracker(const CustodyContext& context)
    : context_(context), query_timer_(context.environment.scheduler, [this] { send_queries(); }) {}

void RevisionTracker::add_revision(const StreamPtr& stream) {
  if (stream->revision == 0 || stream->segment_count.value_or(0) == 0) return;
  context_.environment.storage.write_value(make_storage_key(kPendingRevisionPrefix, stream->id),
                                           encode_checked_value({}));
  pending_revisions_[stream->id] = {stream};
  query_timer_.start_no_later_than(context_.environment.now() + kFirstRevisionQueryDelay);
}

void RevisionTracker::load_revision(const StreamPtr& stream) {
  if (context_.environment.storage.read_value(make_storage_key(kPendingRevisionPrefix, stream->id)))
    add_revision(stream);
}

void RevisionTracker::erase_revision(StreamId id) {
  if (pending_revisions_.erase(id) > 0)
    context_.environment.storage.erase_value(make_storage_key(kPendingRevisionPrefix, id));
}

bool RevisionTracker::is_pending(StreamId id) const {
  const auto found = pending_revisions_.find(id);
  // Poles refuse the revision once its key has expired, and end the feed themselves.
  return found != pending_revisions_.end() &&
         found->second.stream->publisher->not_after >= context_.trust.get_site_time();
}

bool RevisionTracker::on_datagram(NodeId source, ByteSpan body) {
  const auto message = custody::decode_revision_message(body);
  if (!message) return false;
  const auto found = pending_revisions_.find(message->stream);
  if (found == pending_revisions_.end() || !message->is_confirmation ||
      message->revision != found->second.stream->revision) {
    return true;
  }
  std::set<NodeId>& poles = found->second.confirming_poles;
  poles.insert(source);
  // The segments may all have been acknowledged before a pole failed.
  if (poles.size() >= kCustodyCopyCount ||
      std::ranges::all_of(list_poles(), [&](NodeId pole) { return poles.contains(pole); })) {
    erase_revision(message->stream);
    // After a failure, the next start asks the poles again.
    context_.environment.storage.sync_writes([](const Result<>&) {});
  }
  return true;
}

std::vector<NodeId> RevisionTracker::list_poles() const {
  std::vector<RouteInfo> routes = context_.routes.list_routes();
  std::ranges::stable_sort(routes, {}, &RouteInfo::cost);
  std::vector<NodeId> poles;
  if (context_.identity.certificate->role == KeyRole::pole)
    poles.push_back(context_.identity.get_id());
  for (const RouteInfo& route : routes) {
    if (route.is_pole) poles.push_back(route.destination);
  }
  return poles;
}

void RevisionTracker::send_queries() {
  if (pending_revisions_.empty()) return;
  query_timer_.start_after(kRevisionQueryInterval);
  const std::vector<NodeId> poles = list_poles();
  for (auto& [id, pending] : pending_revisions_) {
    if (poles.empty() || !is_pending(id) || !context_.directory.find_stream(id)) continue;
    const std::size_t pole_count =
        std::min({kCustodyCopyCount + pending.round_count++, kMaxQueriedPoleCount, poles.size()});
    for (const NodeId pole : std::span(poles).first(pole_count)) {
      context_.datagrams.send_datagram(
          pole, DatagramPort::custodian,
          custody::encode_revision_message({.stream = id, .revision = pending.stream->revision}));
    }
  }
}

}  // namespace ridgecast::producer

#include "directory/replica_resolver.hpp"

namespace ridgecast::directory {
namespace {

constexpr unsigned kMaxSearchAttemptCount = 4;
constexpr Duration kReadinessPollInterval = 50ms;

}  // namespace

void ReplicaResolver::advance_lookup(Lookup& lookup, bool is_expired) {
  if (readiness_.is_ready() && (is_expired || !should_search_neighbors(lookup))) {
    return lookup.finish_lookup(readiness_.answer_query(lookup.query));
  }
  if (is_expired) return lookup.fail_lookup(ErrorCode::not_ready);
  const std::vector<Neighbor> poles = get_context().list_pole_neighbors();
  if (!poles.empty()) {
    return lookup.ask_pole(poles[(lookup.nonce / 2 + lookup.pole_attempt_count) % poles.size()]);
  }
  if (readiness_.is_ready()) return lookup.finish_lookup(readiness_.answer_query(lookup.query));
  lookup.schedule_step(kReadinessPollInterval);
}

bool ReplicaResolver::should_search_neighbors(const Lookup& lookup) {
  const auto page = get_context().store.answer_query(lookup.query);
  if (page) return false;
  // The store is not ready if it cannot read a record that it lists.
  const bool is_missing =
      page.error().code == ErrorCode::not_ready ||
      (page.error().code == ErrorCode::not_found && std::holds_alternative<StreamId>(lookup.query));
  return is_missing && lookup.pole_attempt_count < kMaxSearchAttemptCount &&
         search_budget_.try_consume(get_context().environment.now());
}

void ReplicaResolver::handle_reply(Lookup& lookup, Neighbor sender, const QueryReply& reply) {
  if (!get_context().is_pole(sender)) return;
  // A reply can overtake the flood, which would stop here once its records are no longer new.
  if (readiness_.is_ready()) replica_.on_push(sender, {reply.records});
  if (const auto page = verify_reply(lookup.query, sender, reply)) {
    for (const StreamPtr& stream : page->streams) {
      readiness_.confirm_stream(stream->id);
      if (stream->cut) readiness_.confirm_stream(stream->cut->source);
    }
    return lookup.accept_page(*page);
  }
  // This node may hold a record that the neighbour has yet to learn.
  const bool is_missing = reply.error == ErrorCode::not_found && !readiness_.is_ready() &&
                          !get_context().store.answer_query(lookup.query);
  if (is_missing || reply.error == ErrorCode::withdrawn) lookup.fail_lookup(*reply.error);
}

}  // namespace ridgecast::directory

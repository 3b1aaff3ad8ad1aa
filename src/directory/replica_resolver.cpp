#include "directory/replica_resolver.hpp"

#include "content/naming.hpp"

namespace ridgecast::directory {
namespace {

constexpr unsigned kMaxSearchAttemptCount = 4;
constexpr Duration kReadinessPollInterval = 50ms;
constexpr Duration kMinCoveragePollInterval = 2ms;
/// A coverage check of a small site whose poles have equal records ends sooner.
constexpr Duration kNameSearchDelay = 100ms;
/// Leaves room for names under the missing one.
constexpr std::size_t kNameSearchStreamCount = 4;

bool is_cut_record(const SignedRecord& record) {
  const auto decoded = decode_record(record.packet);
  const auto* description = decoded ? std::get_if<StreamDescription>(&decoded->body) : nullptr;
  return description != nullptr && description->cut;
}

}  // namespace

void ReplicaResolver::advance_lookup(Lookup& lookup, bool is_expired) {
  if (readiness_.is_ready() && (is_expired || !should_search_neighbors(lookup))) {
    return answer_when_covered(lookup, is_expired);
  }
  if (is_expired) return lookup.fail_lookup(ErrorCode::not_ready);
  std::vector<Neighbor> poles = get_context().list_pole_neighbors();
  // Those drop every query. After all poles have restarted, the retries would fill the channel.
  std::erase_if(poles, std::bind_front(&Readiness::is_catching_up_with, &readiness_));
  if (!poles.empty()) {
    return lookup.ask_pole(poles[(lookup.nonce / 2 + lookup.pole_attempt_count) % poles.size()]);
  }
  if (readiness_.is_ready()) return answer_when_covered(lookup, is_expired);
  lookup.schedule_step(kReadinessPollInterval);
}

void ReplicaResolver::answer_when_covered(Lookup& lookup, bool is_expired) {
  Result<CatalogPage> page = readiness_.answer_query(lookup.query);
  const auto* name = std::get_if<ndn::Name>(&lookup.query);
  if (page || page.error().code != ErrorCode::not_found ||
      (name && !site_prefix_.is_prefix_of(*name))) {
    return lookup.finish_lookup(std::move(page));
  }
  // A stream identifier comes from a record, so that record exists somewhere. The Interests for a
  // stock producer must not each query all poles.
  if (!name || is_expired || has_producer_prefix(*name))
    return lookup.fail_lookup(ErrorCode::not_ready);
  const std::optional<Coverage> coverage = poll_coverage_(lookup.started_at);
  if (!coverage) {
    const Duration elapsed = get_context().environment.now() - lookup.started_at;
    if (elapsed >= kNameSearchDelay) search_neighbor_catalog(lookup, *name);
    return lookup.schedule_step(
        std::clamp(elapsed / 8, kMinCoveragePollInterval, kReadinessPollInterval));
  }
  if (*coverage == Coverage::partial) return lookup.fail_lookup(ErrorCode::not_ready);
  denial_coverage_ = *coverage;
  lookup.fail_lookup(ErrorCode::not_found);
}

void ReplicaResolver::search_neighbor_catalog(const Lookup& lookup, const ndn::Name& name) {
  const Context& context = get_context();
  const std::vector<Neighbor> poles = context.list_pole_neighbors();
  if (poles.empty() || !name_search_budget_.try_consume(context.environment.now())) return;
  context.environment.counters.increment("directory.name_searches");
  // A query for `name` itself would make a neighbour that lacks it search and check coverage too.
  const CatalogQuery query{.prefix = get_content_name(name), .limit = kNameSearchStreamCount};
  context.send_message(poles[context.environment.random.draw_index(poles.size())],
                       QueryRequest{.nonce = lookup.nonce, .query = query});
}

bool ReplicaResolver::has_producer_prefix(const ndn::Name& name) const {
  for (std::size_t size = get_content_name(name).size(); size > 0; --size) {
    const StreamEntry* latest = get_context().store.get_index().find_latest(name.get_prefix(size));
    if (latest) return latest->get_revision().kind == StreamKind::prefix;
  }
  return false;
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
  const bool is_catalog_search = lookup.pole_attempt_count == 0;
  // A cut comes with its source, but without the version that may have replaced that.
  if (is_catalog_search && std::ranges::any_of(reply.records, is_cut_record)) return;
  // A reply can overtake the flood, which would stop here once its records are no longer new.
  if (readiness_.is_ready()) replica_.on_push(sender, {reply.records});
  // The lookup's next step reads the store.
  if (is_catalog_search) return;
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
  // The neighbour confirms the absence of a name, but not that of a stream identifier.
  if (is_missing && std::holds_alternative<StreamId>(lookup.query))
    return lookup.fail_lookup(ErrorCode::not_ready);
  if (is_missing || reply.error == ErrorCode::withdrawn) lookup.fail_lookup(*reply.error);
}

}  // namespace ridgecast::directory

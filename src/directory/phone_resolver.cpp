#include "directory/phone_resolver.hpp"

#include "directory/query_quota.hpp"

namespace ridgecast::directory {
namespace {

constexpr Duration kPolePollInterval = 5ms;
/// How long a phone waits for the answer to its solicitation before it turns to other phones.
constexpr Duration kPoleDiscoveryTimeout = 300ms;
constexpr Duration kBroadcastInterval = 120ms;
/// After this many unanswered broadcasts, the phone's own records are the best answer.
constexpr unsigned kMinBroadcastCount = 3;

/// Returns false for a record about a name or streams that `index` does not know, and for an
/// announcement, whose clearance a phone could miss.
bool is_relevant(const RecordIndex& index, const DecodedRecord& record) {
  if (std::holds_alternative<Announcement>(record.body) ||
      std::holds_alternative<AnnouncementClearance>(record.body))
    return false;
  if (const auto* order = std::get_if<ErasureOrder>(&record.body)) {
    return std::ranges::any_of(order->streams,
                               [&](StreamId id) { return index.find_stream(id) != nullptr; });
  }
  const ndn::Name* name = record.find_name();
  return !name || index.count_versions(*name) > 0;
}

}  // namespace

PhoneResolver::PhoneResolver(const Context& context) : Resolver(context) {
  context.set_backbone_handler<RecordPush>(std::bind_front(&PhoneResolver::on_push, this));
}

bool PhoneResolver::try_admit_broadcast() {
  return broadcast_budget_.try_consume(get_context().environment.now());
}

SegmentNumber PhoneResolver::get_reported_first_segment(StreamId id) const {
  const auto found = first_segments_.find(id);
  return found == first_segments_.end() ? 0 : found->second;
}

void PhoneResolver::advance_lookup(Lookup& lookup, bool is_expired) {
  const Context& context = get_context();
  const TimePoint now = context.environment.now();
  if (now < throttled_until_ && !context.store.answer_query(lookup.query)) {
    return lookup.fail_lookup(ErrorCode::quota_exceeded);
  }
  if (lookup.pole_error) return ask_phones(lookup, is_expired);
  if (const auto pole = context.neighbors.find_pole()) {
    pole_absent_since_.reset();
    return is_expired ? lookup.fail_lookup(ErrorCode::timeout) : lookup.ask_pole(*pole);
  }
  if (!pole_absent_since_) pole_absent_since_ = now;
  if (!is_expired && now < *pole_absent_since_ + kPoleDiscoveryTimeout) {
    return lookup.schedule_step(kPolePollInterval);
  }
  ask_phones(lookup, is_expired);
}

void PhoneResolver::ask_phones(Lookup& lookup, bool is_expired) {
  if (lookup.is_proxied) return finish_locally(lookup);
  const Context& context = get_context();
  if (is_expired || lookup.phone_attempt_count >= kMinBroadcastCount) {
    auto page = context.store.answer_query(lookup.query);
    if (page || page.error().code != ErrorCode::not_found) {
      return lookup.finish_lookup(std::move(page));
    }
    if (lookup.pole_error) return lookup.fail_lookup(*lookup.pole_error);
    if (is_expired) return lookup.fail_lookup(ErrorCode::timeout);
  }
  if (try_admit_broadcast()) {
    context.broadcast_message(
        &LinkProperties::is_access,
        QueryRequest{.nonce = lookup.nonce, .is_for_phones = true, .query = lookup.query});
  }
  ++lookup.phone_attempt_count;
  lookup.schedule_step(
      context.environment.random.draw_duration(kBroadcastInterval, 2 * kBroadcastInterval));
}

void PhoneResolver::handle_reply(Lookup& lookup, Neighbor sender, const QueryReply& reply) {
  const bool is_from_pole = get_context().neighbors.find_pole() == sender;
  if (is_from_pole) {
    for (const SignedRecord& record : reply.records)
      get_context().store.lower_age(get_fingerprint(record.packet), record.get_age_report());
    get_context().store.apply_raised_ages();
  }
  const auto page = verify_reply(lookup.query, sender, reply);
  if (is_from_pole && reply.error) return handle_refusal(lookup, *reply.error);
  // The pole may offer a version that this phone knows to have ended.
  if (!page && is_from_pole) revocation_relay_.start_relay(sender);
  if (!page) return;
  if (is_from_pole && !page->streams.empty()) {
    std::erase_if(first_segments_, [&](const auto& item) {
      return item.first == page->streams.front()->id ||
             !get_context().store.get_index().find_stream(item.first);
    });
    if (reply.first_segment > 0) first_segments_[page->streams.front()->id] = reply.first_segment;
  }
  if (is_from_pole || std::holds_alternative<CatalogQuery>(lookup.query)) {
    return lookup.accept_page(*page);
  }
  // Another phone cannot roll a name back to a version below one that this phone knows.
  finish_locally(lookup);
}

void PhoneResolver::handle_refusal(Lookup& lookup, ErrorCode reason) {
  if (reason == ErrorCode::no_route || reason == ErrorCode::not_ready) {
    lookup.pole_error = reason == ErrorCode::no_route ? ErrorCode::not_found : reason;
    return lookup.schedule_step(0s);
  }
  if (reason == ErrorCode::quota_exceeded) {
    throttled_until_ = get_context().environment.now() + QueryQuota::kWindow;
  }
  lookup.fail_lookup(reason);
}

void PhoneResolver::on_push(Neighbor sender, const RecordPush& push) {
  const RecordStore& store = get_context().store;
  if (store.get_index().get_used_bytes() == 0) return;
  for (const SignedRecord& record : push.records) {
    const auto decoded = decode_record(record.packet);
    if (decoded && is_relevant(store.get_index(), *decoded))
      get_context().add_records(sender, {record});
  }
}

}  // namespace ridgecast::directory

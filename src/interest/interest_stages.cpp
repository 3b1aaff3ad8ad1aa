#include "interest/pipeline.hpp"
#include "link/link_layer.hpp"

namespace ridgecast::interest {
namespace {

constexpr std::uint8_t kDefaultHopLimit = 64;
constexpr Duration kMinRetransmissionInterval = 10ms;
/// A new requester is merged unless it would outlive the upstream's entry by more than this.
constexpr Duration kMergeTolerance = 100ms;

bool is_congestion(ErrorCode code) {
  return code == ErrorCode::congestion || code == ErrorCode::quota_exceeded ||
         code == ErrorCode::not_ready;
}

}  // namespace

void Pipeline::on_incoming_interest(const Endpoint& source, ndn::Interest interest,
                                    ByteSpan pit_token) {
  if (!is_in_scope(source, interest)) return count_drop("drop.interest_scope");
  if (const Buffer answer = find_answer(source, interest); !answer.empty()) {
    return faces_.send_packet(source, answer, {pit_token});
  }
  if (!interest.nonce) interest.nonce = context_.environment.random.draw_bits();
  if (const auto reason = on_cache_miss(source, interest, pit_token)) {
    faces_.send_nack(source, interest, {pit_token, reason});
  }
}

bool Pipeline::is_in_scope(const Endpoint& source, const ndn::Interest& interest) const {
  if (source.is_on_host()) return true;
  if (interest.name.get_component(0).has_text("localhost")) return false;
  // On a radio, a phone serves only block requests, to which its sharing limit applies.
  const auto neighbor = source.to_neighbor();
  return !neighbor || context_.identity ||
         context_.link.get_properties(neighbor->face).is_point_to_point;
}

Buffer Pipeline::find_answer(const Endpoint& source, const ndn::Interest& interest) {
  if (Buffer packet = content_.find_packet(interest); !packet.empty()) return packet;
  const auto application = source.to_application();
  if (application && RibManager::is_command(interest.name))
    return rib_manager_.execute_command(interest, *application);
  return cache_.find_packet(interest, context_.environment.now());
}

std::optional<Pipeline::NackReason> Pipeline::on_cache_miss(const Endpoint& source,
                                                            const ndn::Interest& interest,
                                                            ByteSpan pit_token) {
  if (!nonces_.record_nonce(interest.name, *interest.nonce, source)) {
    count_drop("drop.interest_loop");
    return NackReason::duplicate;
  }
  const TimePoint now = context_.environment.now();
  const TimePoint expiry = now + std::min<Duration>(interest.lifetime, kMaxRequestLifetime);
  const auto insertion =
      pending_.insert_interest(interest, {source, interest.hop_limit.value_or(kDefaultHopLimit),
                                          *interest.nonce, expiry, Buffer(pit_token)});
  if (!insertion) {
    count_drop(insertion.error() == ErrorCode::quota_exceeded ? "drop.interest_quota"
                                                              : "drop.interest_table_full");
    return NackReason::congestion;
  }

  on_interest_pending(*insertion, interest);
  return std::nullopt;
}

void Pipeline::on_interest_pending(const PendingTable::Insertion& insertion,
                                   const ndn::Interest& interest) {
  PendingEntry& entry = insertion.entry;
  Downstream& requester = insertion.downstream;
  if (insertion.is_new_entry) {
    entry.lookup = content_.start_lookup(
        interest, !prefixes_.find_applications(entry.name, requester.endpoint).empty());
  }
  if (entry.lookup) return;
  const bool is_retry_due =
      insertion.is_retransmission &&
      context_.environment.now() >= requester.forwarded_at + kMinRetransmissionInterval;
  if (insertion.is_new_entry || is_retry_due || requester.hop_limit > entry.forwarded_hop_limit ||
      requester.expiry > entry.upstream_expiry + kMergeTolerance)
    forward_interest(entry, requester);
}

void Pipeline::on_lookup_done(const LookupPtr& lookup) {
  for (PendingEntry* entry : pending_.detach_entries(lookup))
    on_lookup_result(*entry, lookup->get_packet(entry->name));
}

void Pipeline::on_lookup_result(PendingEntry& entry, const Result<Buffer>& packet) {
  if (packet) {
    // A manifest vouches for a packet's bytes, whatever name its publisher put in them.
    if (ndn::matches_packet(entry.name, entry.can_be_prefix, *packet))
      return satisfy_entry(entry, *packet);
    return reject_entry(entry, NackReason::no_route);
  }
  const ErrorCode code = packet.error().code;
  // A local application can serve the name even if the directory is empty.
  const bool is_unknown = code == ErrorCode::not_found ||
                          (code == ErrorCode::not_ready && context_.directory.is_ready());
  if (!is_unknown)
    return reject_entry(entry, is_congestion(code) ? NackReason::congestion : NackReason::no_route);
  forward_interest(entry, entry.downstreams.back());
}

void Pipeline::forward_interest(PendingEntry& entry, Downstream& requester) {
  const std::vector<Endpoint> applications =
      prefixes_.find_applications(entry.name, requester.endpoint);
  // An Interest never returns to its sender, but that sender may still answer the other requesters.
  const bool is_requester_upstream = std::ranges::count(entry.upstreams, requester.endpoint) > 0;
  entry.upstreams.assign(applications.begin(), applications.end());
  entry.forwarded_hop_limit =
      std::ranges::max_element(entry.downstreams, {}, &Downstream::hop_limit)->hop_limit;
  if (entry.forwarded_hop_limit > 1 && !entry.name.is_scoped()) {
    if (const auto neighbor = select_neighbor(entry, requester.endpoint))
      entry.upstreams.emplace_back(*neighbor);
  }
  if (entry.upstreams.empty()) {
    if (is_requester_upstream) return entry.upstreams.push_back(requester.endpoint);
    return reject_entry(entry, NackReason::no_route);
  }

  const TimePoint now = context_.environment.now();
  requester.forwarded_at = now;
  entry.upstream_nonce = requester.nonce;
  entry.upstream_expiry = std::max(requester.expiry, now);
  ndn::Interest interest = entry.to_interest(requester.nonce);
  interest.hop_limit = std::max(entry.forwarded_hop_limit - 1, 0);
  interest.lifetime = std::chrono::ceil<std::chrono::milliseconds>(entry.upstream_expiry - now);
  Buffer packet = ndn::encode_interest(interest);
  // A HopLimit that the client omitted can take an Interest over the size limit. Its nonce still
  // ends a loop.
  if (packet.size() > ndn::kMaxPacketSize && entry.forwarded_hop_limit == kDefaultHopLimit) {
    interest.hop_limit.reset();
    packet = ndn::encode_interest(interest);
  }
  if (packet.size() > ndn::kMaxPacketSize) return reject_entry(entry, NackReason::no_route);
  for (const Endpoint& upstream : entry.upstreams) faces_.send_packet(upstream, packet);
  if (is_requester_upstream) entry.upstreams.push_back(requester.endpoint);
}

std::optional<Neighbor> Pipeline::select_neighbor(const PendingEntry& entry,
                                                  const Endpoint& requester) {
  const auto previous_hop = requester.to_neighbor();
  if (!context_.identity) {
    // A phone has no directory of its own, so its pole is its default route.
    return !previous_hop && entry.upstreams.empty() ? context_.neighbors.find_pole() : std::nullopt;
  }
  const StreamPtr stream = context_.directory.find_longest_prefix(entry.name).value_or(nullptr);
  if (!stream || stream->kind != StreamKind::prefix ||
      stream->origin == context_.identity->get_id())
    return std::nullopt;
  return context_.next_hops.select_next_hop(
      stream->origin, std::nullopt,
      previous_hop ? std::span(&*previous_hop, 1) : std::span<const Neighbor>());
}

void Pipeline::on_incoming_nack(const Endpoint& source, const ndn::Interest& interest,
                                NackReason reason) {
  PendingEntry* entry = pending_.find_entry(interest);
  if (!entry || entry->upstream_nonce != interest.nonce ||
      std::ranges::count(entry->upstreams, source) == 0) {
    return count_drop("drop.unsolicited_nack");
  }
  entry->upstreams.erase(std::ranges::find(entry->upstreams, source));
  if (!entry->upstreams.empty()) return;
  // The upstream refused one requester's nonce, which says nothing about those merged with it.
  const auto merged =
      std::ranges::find(entry->downstreams, Downstream::kNever, &Downstream::forwarded_at);
  if (reason == NackReason::duplicate && merged != entry->downstreams.end())
    return forward_interest(*entry, *merged);
  reject_entry(*entry, reason);
}

void Pipeline::reject_entry(PendingEntry& entry, NackReason reason) {
  count_drop(reason == NackReason::no_route ? "drop.interest_no_route" : "drop.interest_refused");
  pending_.remove_downstreams(entry, [&](const Downstream& downstream) {
    faces_.send_nack(downstream.endpoint, entry.to_interest(downstream.nonce),
                     {downstream.pit_token, reason});
    return true;
  });
}

}  // namespace ridgecast::interest

#include "routing/holder_search.hpp"

#include <fmt/format.h>

#include <climits>
#include <utility>

namespace ridgecast::routing {
namespace {

struct Ring {
  std::uint8_t hop_limit;
  /// How many times each pole broadcasts the query and its answer.
  unsigned copy_count;
  Duration base_timeout;
  Duration timeout_per_hop;
};
constexpr std::array<Ring, 4> kRings{{{1, 2, 25ms, 25ms},
                                      {4, 2, 25ms, 25ms},
                                      {kMaxHopCount, 3, 100ms, 25ms},
                                      {kMaxHopCount, 10, 900ms, 100ms}}};

/// Exceeds the time during which the copies of one flood reach a pole.
constexpr Duration kFloodSuppressionTime = 2 * kTuning.flood_lifetime;

/// Returns the time within which a pole has broadcast all copies of an answer.
Duration get_answer_time(std::uint8_t ring_index) {
  return kTuning.repetition_delay * 3 / 2 * kRings[ring_index].copy_count;
}

/// Returns the approximate hop count to the farthest node.
unsigned estimate_radius(const RouteTable& table) {
  unsigned radius = 1;
  for (const auto& [destination, route] : table.get_routes()) {
    if (route.next_hop)
      radius = std::max(radius, route.distance.cost / route.next_hop->estimator.get_nominal_cost());
  }
  // Raised link costs inflate the estimate.
  return std::min<std::size_t>({radius, kTuning.max_search_radius, table.get_routes().size()});
}

void write_query(ByteWriter<>& writer, const HolderQuery& query) {
  writer.write_integer(query.key.stream);
  writer.write_integer(query.key.segment);
  writer.write_integer<std::uint8_t>(query.layer_count);
}

HolderQuery read_query(ByteReader& reader) {
  return {{reader.read_integer<StreamId>(), reader.read_integer<SegmentNumber>()},
          reader.read_integer<std::uint8_t>()};
}

}  // namespace

HolderSearch::Search::Search(HolderSearch& owner, HolderQuery query, Callback<FoundHolder> on_done,
                             DegradedHolderHandler on_degraded_holder)
    : owner_(owner),
      query_(query),
      on_done_(std::move(on_done)),
      on_degraded_holder_(std::move(on_degraded_holder)),
      timer_(owner.environment_.scheduler, [this] { advance_search(); }) {
  owner.searches_.push_back(*this);
  timer_.start_after(0ms);
}

void HolderSearch::Search::on_answer(const HolderQuery& query, FoundHolder holder, Cost penalty) {
  if (query != query_) return;
  if (penalty == 0) return timer_.start_after(0ms);
  if (penalty >= lowest_penalty_) return;
  lowest_penalty_ = penalty;
  holder.is_degraded = true;
  degraded_holder_ = holder;
  if (on_degraded_holder_) on_degraded_holder_(holder);
}

void HolderSearch::Search::advance_search() {
  Entry* entry = owner_.find_or_create_entry(query_);
  if (!entry) {
    return complete_search(
        make_error(ErrorCode::congestion,
                   fmt::format("the search table is full ({} entries, or {} for one stream)",
                               kMaxEntryCount, kMaxStreamEntryCount)));
  }
  if (owner_.get_penalty(entry->answer) == 0) {
    return complete_search(entry->answer.holder);
  }
  // Behind a backlog of other floods, most copies of the last one expired before they were sent.
  if (ring_index_ == kRings.size() && owner_.broadcaster_.get_backlog_time() >= flooded_at_ &&
      !std::exchange(has_repeated_flood_, true))
    --ring_index_;
  if (ring_index_ == kRings.size()) {
    if (degraded_holder_) return complete_search(*degraded_holder_);
    return complete_search(
        make_error(ErrorCode::not_found,
                   fmt::format("no reachable pole holds segment {} of stream {:016x}",
                               query_.key.segment, static_cast<std::uint64_t>(query_.key.stream))));
  }
  const Ring& ring = kRings[ring_index_];
  flooded_at_ = owner_.environment_.now();
  owner_.send_query(*entry, {query_, owner_.table_.get_local_id(), ring_index_++, ring.hop_limit});
  const unsigned hop_count = std::min<unsigned>(ring.hop_limit, estimate_radius(owner_.table_));
  timer_.start_after(ring.base_timeout + ring.timeout_per_hop * hop_count);
}

void HolderSearch::Search::complete_search(Result<FoundHolder> result) {
  unlink();
  std::exchange(on_done_, nullptr)(std::move(result));
}

HolderSearch::HolderSearch(Environment& environment, SecureLink& link,
                           const NeighborTable& neighbors, const RouteTable& table)
    : environment_(environment),
      link_(link),
      table_(table),
      broadcaster_(environment, link, neighbors),
      expiry_timer_(environment.scheduler, [this] { remove_expired_entries(); }) {
  link.set_handler(RecordType::holder_query, std::bind_front(&HolderSearch::on_query, this));
  link.set_handler(RecordType::holder_answer, std::bind_front(&HolderSearch::on_answer, this));
}

OperationHandle HolderSearch::find_holder(HolderQuery query, Callback<FoundHolder> on_done,
                                          DegradedHolderHandler on_degraded_holder) {
  return std::make_unique<Search>(*this, query, std::move(on_done), std::move(on_degraded_holder));
}

void HolderSearch::on_query(const Adjacency& sender, ByteReader& value) {
  Flood flood{read_query(value), value.read_integer<NodeId>(), value.read_integer<std::uint8_t>(),
              value.read_integer<std::uint8_t>(), sender.neighbor};
  if (flood.ring_index >= kRings.size() || flood.hop_limit == 0) value.invalidate();
  const NodeId local_id = table_.get_local_id();
  if (!value.is_valid() || !table_.is_pole() || flood.searcher == local_id) return;
  Entry* entry = find_or_create_entry(flood.query);
  if (!entry || environment_.now() < entry->next_answer_at) return;
  if (!entry->prefetch) start_prefetch(*entry, flood);
  if (flood.ring_index > entry->waiting_flood.ring_index) entry->waiting_flood = flood;
  if (!entry->prefetch || !entry->prefetch_timer->is_running()) answer_or_forward(*entry, flood);
}

void HolderSearch::start_prefetch(Entry& entry, const Flood& flood) {
  if (!prefetch_) return;
  entry.prefetch = prefetch_(flood.query, [this, &entry] {
    const OperationHandle finished_prefetch = std::move(entry.prefetch);
    entry.prefetch_timer.reset();
    answer_or_forward(entry, entry.waiting_flood);
  });
  if (!entry.prefetch) return;
  entry.waiting_flood = flood;
  entry.prefetch_timer
      .emplace(environment_.scheduler,
               [this, &entry] { answer_or_forward(entry, entry.waiting_flood); })
      .start_after(kTuning.holder_check_timeout);
}

void HolderSearch::answer_or_forward(Entry& entry, Flood flood) {
  const TimePoint now = environment_.now();
  unsigned layer_count = entry.prefetch ? 0 : count_layers_(flood.query);
  // A cache often has only the lowest layers, so it must not hide a custodian farther away.
  if (layer_count == 0 && flood.ring_index + 1U == kRings.size())
    layer_count = count_cached_layers_(flood.query);
  const FoundHolder local{table_.get_local_id(), static_cast<std::uint8_t>(layer_count)};
  const bool is_held = layer_count >= std::max(flood.query.layer_count, 1U);
  if (is_held || (entry.answer.holder.id != flood.searcher && get_penalty(entry.answer) == 0)) {
    entry.next_answer_at = now + get_answer_time(flood.ring_index);
    return send_answer(flood.query,
                       is_held ? Answer{local, 0, now + kTuning.answer_lifetime} : entry.answer,
                       flood.ring_index, flood.previous_hop);
  }
  if (--flood.hop_limit == 0) return;
  if (send_query(entry, flood) || entry.forwarded_penalty == 0)
    entry.forwarded_penalty = kInfiniteCost;
}

void HolderSearch::on_answer(const Adjacency& sender, ByteReader& value) {
  const TimePoint now = environment_.now();
  const HolderQuery query = read_query(value);
  const Answer answer{
      {value.read_integer<NodeId>(), value.read_integer<std::uint8_t>()},
      add_costs(read_cost(value), sender.estimator.get_nominal_cost()),
      now + std::min<Duration>(1ms * value.read_integer<std::uint16_t>(), kTuning.answer_lifetime)};
  if (answer.holder.layer_count < query.layer_count) value.invalidate();
  const auto found = entries_.find(query);
  if (!value.is_valid() || !sender.is_pole() || found == entries_.end()) return;
  Entry& entry = found->second;
  const Cost penalty = get_penalty(answer);
  // Of equally good answers, the first is from the nearest holder.
  if (penalty < get_penalty(entry.answer)) entry.answer = answer;
  if (penalty < entry.forwarded_penalty) {
    entry.forwarded_penalty = penalty;
    if (penalty == 0) {
      entry.next_answer_at = now + get_answer_time(entry.ring_index);
    }
    send_answer(query, answer, entry.ring_index, penalty == 0 ? entry.previous_hop : std::nullopt);
  }
  for (Search& search : searches_) search.on_answer(query, answer.holder, penalty);
}

bool HolderSearch::send_query(Entry& entry, const Flood& flood) {
  const TimePoint now = environment_.now();
  if (now < entry.suppressed_until && flood.ring_index <= entry.ring_index) return false;
  entry.ring_index = flood.ring_index;
  entry.previous_hop = flood.previous_hop;
  entry.suppressed_until = now + kFloodSuppressionTime;
  Bytes value;
  ByteWriter writer(value);
  write_query(writer, flood.query);
  writer.write_integer(flood.searcher);
  writer.write_integer(flood.ring_index);
  writer.write_integer(flood.hop_limit);
  environment_.counters.increment("routing.search_queries");
  // Other poles make up for a forwarder that has no room, but not for the searcher or the holder.
  const bool is_searcher = flood.searcher == table_.get_local_id();
  broadcaster_.enqueue_record(encode_record(RecordType::holder_query, value),
                              kRings[flood.ring_index].copy_count,
                              is_searcher ? ControlClass::urgent : ControlClass::flood);
  return true;
}

void HolderSearch::send_answer(const HolderQuery& query, const Answer& answer,
                               std::uint8_t ring_index, std::optional<Neighbor> previous_hop) {
  Bytes value;
  ByteWriter writer(value);
  write_query(writer, query);
  writer.write_integer(answer.holder.id);
  writer.write_integer(answer.holder.layer_count);
  writer.write_var_number(answer.nominal_cost);
  writer.write_integer<std::uint16_t>((answer.expires_at - environment_.now()) / 1ms);
  const bool is_holder = answer.holder.id == table_.get_local_id();
  // The query may have spent the last room of its own class.
  broadcaster_.enqueue_record(encode_record(RecordType::holder_answer, value),
                              kRings[ring_index].copy_count,
                              is_holder ? ControlClass::urgent : ControlClass::route);
  // An exhausted budget sends only one copy of the broadcast, and no ring follows the last.
  if (previous_hop && ring_index + 1U == kRings.size() &&
      broadcaster_.get_backlog_time() > environment_.now() - kFloodSuppressionTime) {
    link_.send_with_retries(*previous_hop, encode_record(RecordType::holder_answer, value),
                            ControlClass::urgent);
  }
}

Cost HolderSearch::get_penalty(const Answer& answer) const {
  const Route* route = table_.find_route(answer.holder.id);
  if (!route || !route->next_hop || environment_.now() >= answer.expires_at) return kInfiniteCost;
  const Cost tolerance = answer.nominal_cost / 4 + route->next_hop->estimator.get_nominal_cost();
  return route->cost <= answer.nominal_cost + tolerance ? 0 : route->cost;
}

HolderSearch::Entry* HolderSearch::find_or_create_entry(const HolderQuery& query) {
  if (!entries_.contains(query) && !has_room_for_stream(query.key.stream)) {
    environment_.counters.increment("drop.search_table_full");
    return nullptr;
  }
  Entry& entry = entries_[query];
  entry.expires_at = environment_.now() + kMaxRequestLifetime;
  expiry_timer_.start_no_later_than(entry.expires_at);
  return &entry;
}

bool HolderSearch::has_room_for_stream(StreamId stream) const {
  const auto first = entries_.lower_bound({{stream, 0}, 0});
  const auto last = entries_.upper_bound({{stream, kAnySegment}, UINT_MAX});
  return entries_.size() < kMaxEntryCount && std::distance(first, last) < kMaxStreamEntryCount;
}

void HolderSearch::remove_expired_entries() {
  std::erase_if(entries_,
                [&](const auto& entry) { return entry.second.expires_at <= environment_.now(); });
  if (!entries_.empty()) expiry_timer_.start_after(kTuning.answer_lifetime);
}

}  // namespace ridgecast::routing

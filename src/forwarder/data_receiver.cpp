#include "forwarder/data_receiver.hpp"

namespace ridgecast {
namespace {

using Outcome = BlockAssembler::Outcome;

/// A playing session makes a request at least this often.
constexpr Duration kOverhearingTime = kSegmentDuration + 500ms;

}  // namespace

DataReceiver::DataReceiver(ForwarderContext& context, BlockAssembler& assembler,
                           Requester& requester)
    : context_(context), assembler_(assembler), requester_(requester) {
  context.link.set_verification_filter(std::bind_front(&DataReceiver::should_verify, this));
  context.link.set_handler(MessageType::block_status,
                           std::bind_front(&DataReceiver::on_status, this));
  context.link.set_data_handler(MessageType::manifest,
                                std::bind_front(&DataReceiver::on_manifest, this));
  context.link.set_data_handler(MessageType::block_symbol,
                                [this](Neighbor sender, ByteSpan body, const Buffer& symbol) {
                                  on_symbol(sender, body, symbol);
                                });
}

void DataReceiver::prepare_playback(const StreamPtr& stream) {
  overheard_.extend_listening();
  if (find_active_stream(stream->id) != nullptr) return;
  context_.streams.acquire_state(stream, context_.now());
  overheard_.replay_messages(stream->id);
}

bool DataReceiver::should_verify(const UnverifiedMessage& message) {
  if (message.type != MessageType::block_status && message.type != MessageType::manifest)
    return true;
  if (find_active_stream(ByteReader(message.body).read_integer<StreamId>()) != nullptr) return true;
  if (overheard_.should_retain(0)) overheard_.retain_signed_message(message);
  return false;
}

void DataReceiver::on_status(Neighbor sender, ByteSpan body) {
  const auto status = decode_block_status(body);
  if (!status || status->ceiling > kMaxLayerCount) {
    context_.environment.counters.increment("drop.malformed_status");
  } else {
    requester_.on_status(sender, *status);
  }
}

void DataReceiver::on_manifest(Neighbor sender, ByteSpan body, const Buffer& packet) {
  const auto header = decode_manifest_header(body);
  if (!header) return context_.environment.counters.increment("drop.malformed_manifest");
  StreamState* state = find_active_stream(header->key.stream);
  if (state == nullptr) return;
  PendingEntry* entry = requester_.get_table().find_entry(header->key);
  if (!is_acceptable(sender, entry) || (entry != nullptr && entry->segment != nullptr)) return;

  CachedSegment* segment = verify_and_store(*state, header->key, packet);
  if (segment == nullptr) return finish_reception(entry, sender, Outcome::corrupt);
  if (context_.is_phone()) state->pole_path = header->path;
  if (header->age && !segment->published_at) {
    segment->published_at = context_.now() - *header->age;
    state->advance_edge(segment->get_manifest()->key.segment, *segment->published_at);
  }
  if (entry != nullptr) requester_.get_table().set_segment(*entry, *segment);
  finish_reception(entry, sender, assembler_.verify_held_symbols(*segment));
}

void DataReceiver::on_symbol(Neighbor sender, ByteSpan body, const Buffer& symbol) {
  const auto header = decode_symbol_header(body);
  if (!header) return context_.environment.counters.increment("drop.malformed_symbol");
  if (find_active_stream(header->key.stream) == nullptr) {
    if (overheard_.should_retain(header->layer))
      overheard_.retain_message(header->key.stream, sender, MessageType::block_symbol, body,
                                symbol);
    return;
  }
  PendingEntry* entry = requester_.get_table().find_entry(header->key);
  if (!is_acceptable(sender, entry)) return;
  // One polluted repair symbol spoils a whole decoding, so after the first only packets are used.
  if (entry != nullptr && entry->upstream.corrupt_count > 0 &&
      header->symbol >= header->packet_count)
    return;
  CachedSegment* segment =
      entry != nullptr ? entry->segment : context_.store.find_segment(header->key);
  finish_reception(entry, sender, assembler_.add_symbol(segment, *header, symbol), header->layer);
}

StreamState* DataReceiver::find_active_stream(StreamId id) {
  StreamState* state = context_.streams.find_state(id);
  const bool is_active =
      state != nullptr &&
      (state->pending_count > 0 || context_.now() - state->last_used_at < kOverhearingTime);
  return is_active ? state : nullptr;
}

bool DataReceiver::is_acceptable(Neighbor sender, const PendingEntry* entry) const {
  if (entry != nullptr && entry->upstream.neighbor == sender) return true;
  return (entry != nullptr || context_.is_phone()) && context_.router.get_neighbor_role(sender);
}

CachedSegment* DataReceiver::verify_and_store(const StreamState& state, SegmentKey key,
                                              const Buffer& packet) {
  if (CachedSegment* cached = context_.store.find_segment(key)) return cached;
  auto manifest = verify_manifest(*state.stream, packet);
  if (!manifest || (key.segment != kAnySegment && (*manifest)->key != key)) return nullptr;
  return &context_.store.insert_manifest(*state.stream, std::move(*manifest));
}

void DataReceiver::finish_reception(PendingEntry* entry, Neighbor sender, Outcome outcome,
                                    std::optional<unsigned> symbol_layer) {
  if (outcome == Outcome::corrupt)
    context_.environment.counters.increment("drop.verification_failed");
  if (outcome >= Outcome::stored) context_.store.evict_to_budget();
  if (entry == nullptr) return;
  requester_.on_data_received(*entry, sender, outcome, symbol_layer);
  if (outcome >= Outcome::stored) entry->notify_demands();
}

}  // namespace ridgecast

#include "sharing/phone_copies.hpp"

#include "sharing/copy_format.hpp"

namespace ridgecast::sharing {
namespace {

/// A cell's phones together send one offer in this time, however many they are.
constexpr Duration kOfferSpacing = 500ms;
constexpr unsigned kMaxBackoffExponent = 7;

}  // namespace

PhoneCopies::PhoneCopies(Environment& environment, Directory& directory, SegmentHandler on_segment)
    : environment_(environment),
      directory_(directory),
      on_segment_(std::move(on_segment)),
      expiry_timer_(environment.scheduler, [this] { remove_expired_phones(); }) {}

void PhoneCopies::on_message(const PhoneId& id, const PhoneChannel& channel, ByteSpan bytes) {
  const std::optional<Message> message = decode_message(bytes);
  if (!message) return environment_.counters.increment("drop.malformed_copy_message");
  if (const auto* offer = std::get_if<CopyOffer>(&*message)) return on_offer(id, channel, *offer);
  const auto* chunk = std::get_if<CopyChunk>(&*message);
  const auto phone = std::ranges::find(phones_, id, &Phone::id);
  if (chunk == nullptr || phone == phones_.end() || !phone->upload) return;
  // Another phone has taken over.
  if (phone->upload->is_overdue() && is_uploading(phone->upload_key)) return phone->upload.reset();
  phone->upload->on_chunk(*chunk);
}

void PhoneCopies::remove_phone(const PhoneId& id) {
  phones_.remove_if([&](const Phone& phone) { return phone.id == id; });
}

void PhoneCopies::on_offer(const PhoneId& id, const PhoneChannel& channel, const CopyOffer& offer) {
  const TimePoint now = environment_.now();
  auto phone = std::ranges::find(phones_, id, &Phone::id);
  if (phone == phones_.end()) {
    if (!offer_budget_.try_consume(now))
      return environment_.counters.increment("drop.copy_offer_rate_limit");
    if (phones_.size() == kMaxPhoneCount)
      phones_.erase(std::ranges::min_element(phones_, {}, &Phone::heard_at));
    phone = phones_.insert(
        phones_.end(),
        Phone{.id = id, .channel = channel, .heard_at = TimePoint::min(), .next_offer_at = now});
  }
  environment_.counters.increment("sharing.offers");
  if (now >= phone->blocked_until) phone->ranges = offer.ranges;
  if (now - 1s < phone->heard_at && now + 1s < phone->next_offer_at) return;
  phone->heard_at = now;
  // An early offer follows a lost reply, and takes no second slot.
  if (now + 1s >= phone->next_offer_at) phone->next_offer_at = reserve_offer_time();
  expiry_timer_.start_no_later_than(phone->next_offer_at + kOfferGracePeriod);
  channel.send_message(OfferReply{static_cast<std::uint16_t>((phone->next_offer_at - now) / 1s)});
  read_unknown_record(*phone);
}

TimePoint PhoneCopies::reserve_offer_time() {
  const TimePoint now = environment_.now();
  last_offer_time_ = std::clamp(last_offer_time_ + kOfferSpacing, now + kMinOfferInterval,
                                now + kMaxOfferInterval);
  return last_offer_time_;
}

unsigned PhoneCopies::count_layers(SegmentKey key) const {
  if (phones_.empty() || has_invalid_key(key.stream)) return 0;
  unsigned layer_count = 0;
  for (const Phone& phone : phones_) {
    layer_count = std::max(layer_count, count_listed_layers(phone.ranges, key));
  }
  return layer_count;
}

bool PhoneCopies::is_uploading(SegmentKey key) const {
  return std::ranges::any_of(phones_, [&](const Phone& phone) {
    return phone.has_active_upload() && phone.upload_key == key;
  });
}

bool PhoneCopies::can_upload(const Phone& phone, SegmentKey key) const {
  const std::size_t upload_count = std::ranges::count_if(phones_, &Phone::has_active_upload);
  return !phone.upload && upload_count < kMaxUploadCount && !is_uploading(key);
}

void PhoneCopies::start_upload(SegmentKey key, unsigned held_layer_count, unsigned layer_count) {
  if (has_invalid_key(key.stream)) return;
  const auto count_useful_layers = [&](const Phone& phone) {
    return std::min(count_listed_layers(phone.ranges, key), layer_count);
  };
  // The phone that was heard last is the likeliest to be still in the cell.
  const auto best = std::ranges::max_element(phones_, {}, [&](const Phone& phone) {
    const unsigned useful_count = count_useful_layers(phone);
    const bool is_overdue = phone.upload && phone.upload->is_overdue();
    return std::tuple(useful_count > held_layer_count, !is_overdue, phone.failure_count == 0,
                      useful_count, !phone.upload, phone.heard_at);
  });
  if (best != phones_.end() && count_useful_layers(*best) > held_layer_count &&
      can_upload(*best, key)) {
    read_copy(*best, key, count_useful_layers(*best));
  }
}

void PhoneCopies::read_copy(Phone& phone, SegmentKey key, unsigned layer_count) {
  phone.upload_key = key;
  phone.upload = std::make_unique<CopyReader>(
      environment_.scheduler, phone.channel,
      ReadRequest{next_upload_id_++, key, static_cast<std::uint8_t>(layer_count)},
      std::bind_front(&PhoneCopies::finish_upload, this, std::ref(phone), layer_count));
}

bool PhoneCopies::is_stream_unknown(StreamId stream) const {
  const Result<StreamPtr> found = directory_.find_stream(stream);
  return !found && found.error().code == ErrorCode::not_found;
}

bool PhoneCopies::has_invalid_key(StreamId stream) const {
  const Result<StreamPtr> found = directory_.find_stream(stream);
  return found && !directory_.has_valid_key(**found);
}

void PhoneCopies::read_unknown_record(Phone& phone) {
  if (!directory_.can_accept_phone_records()) return;
  const auto record = std::ranges::find_if(phone.ranges, [this](const CopyRange& range) {
    return range.first.segment == kRecordSegment && is_stream_unknown(range.first.stream);
  });
  if (record != phone.ranges.end() && can_upload(phone, record->first))
    read_copy(phone, record->first, 1);
}

void PhoneCopies::finish_upload(Phone& phone, unsigned layer_count, const Result<Bytes>& copy) {
  phone.upload.reset();
  if (copy && accept_copy(phone, *copy) >= layer_count) {
    phone.failure_count = 0;
    phone.heard_at = environment_.now();
    return read_unknown_record(phone);
  }
  environment_.counters.increment("sharing.failed_uploads");
  const unsigned exponent = std::min(phone.failure_count++, kMaxBackoffExponent);
  phone.blocked_until =
      std::max(phone.blocked_until, environment_.now() + kMinOfferInterval / 2 * (1 << exponent));
  phone.ranges.clear();
}

unsigned PhoneCopies::accept_copy(Phone& phone, const Bytes& copy) {
  const SegmentKey key = phone.upload_key;
  if (key.segment == kRecordSegment) {
    if (directory_.can_accept_phone_records()) publish_record_copy(directory_, copy);
    return is_stream_unknown(key.stream) ? 0 : 1;
  }
  const Result<StreamPtr> stream = directory_.find_stream(key.stream);
  if (!stream || !directory_.has_valid_key(**stream)) return 0;
  const std::optional<Segment> segment = verify_segment_copy(**stream, key.segment, copy);
  if (!segment) {
    environment_.counters.increment("drop.upload_verification_failed");
    phone.blocked_until = TimePoint::max();
    return 0;
  }
  environment_.counters.increment("sharing.uploaded_segments");
  on_segment_(*stream, *segment);
  return segment->layers.size();
}

void PhoneCopies::remove_expired_phones() {
  phones_.remove_if([&](const Phone& phone) {
    return phone.next_offer_at + kOfferGracePeriod <= environment_.now();
  });
  if (!phones_.empty()) expiry_timer_.start_after(kOfferGracePeriod / 4);
}

}  // namespace ridgecast::sharing

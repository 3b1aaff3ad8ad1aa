#pragma once

#include <list>

#include "base/token_bucket.hpp"
#include "content/segment.hpp"
#include "directory/directory.hpp"
#include "sharing/copy_reader.hpp"

namespace ridgecast::sharing {

/// Identifies a phone to its pole: a link address, or the address of a connection object.
using PhoneId = std::variant<Neighbor, const void*>;

/// What the phones in a pole's cell have offered, and the uploads from them. An offer is held only
/// in memory, until the connection closes or the phone misses its next one.
class PhoneCopies {
 public:
  static constexpr std::size_t kMaxPhoneCount = 1024;
  /// Further concurrent uploads would only contend for the channel.
  static constexpr std::size_t kMaxUploadCount = 2;
  /// Covers one lost offer.
  static constexpr Duration kOfferGracePeriod = kMinOfferInterval + 2s;
  using SegmentHandler = std::function<void(const StreamPtr&, const Segment&)>;

  /// `on_segment` gets each verified upload.
  PhoneCopies(Environment& environment, Directory& directory, SegmentHandler on_segment);

  void on_message(const PhoneId& id, const PhoneChannel& channel, ByteSpan bytes);
  void remove_phone(const PhoneId& id);

  /// Returns the most layers of `key` that one phone offers.
  unsigned count_layers(SegmentKey key) const;
  bool is_uploading(SegmentKey key) const;
  /// Starts to read up to `layer_count` layers from a phone that offers more than
  /// `held_layer_count`, unless `key` is already being read or kMaxUploadCount is reached.
  void start_upload(SegmentKey key, unsigned held_layer_count, unsigned layer_count);
  std::size_t get_phone_count() const { return phones_.size(); }

 private:
  struct Phone {
    PhoneId id;
    PhoneChannel channel;
    CopyRanges ranges;
    /// When it last sent an offer or completed an upload.
    TimePoint heard_at;
    TimePoint next_offer_at;
    /// The uploads that have failed since the last one that succeeded.
    unsigned failure_count = 0;
    /// Its offers are ignored until then.
    TimePoint blocked_until = TimePoint::min();
    SegmentKey upload_key;
    std::unique_ptr<CopyReader> upload;

    /// A phone whose upload is overdue has probably left the cell, so it delays no other phone.
    bool has_active_upload() const { return upload && !upload->is_overdue(); }
  };

  void on_offer(const PhoneId& id, const PhoneChannel& channel, const CopyOffer& offer);
  TimePoint reserve_offer_time();
  bool can_upload(const Phone& phone, SegmentKey key) const;
  void read_copy(Phone& phone, SegmentKey key, unsigned layer_count);
  void read_unknown_record(Phone& phone);
  bool is_stream_unknown(StreamId stream) const;
  /// See Directory::has_valid_key().
  bool has_invalid_key(StreamId stream) const;
  void finish_upload(Phone& phone, unsigned layer_count, const Result<Bytes>& copy);
  /// Returns the number of verified layers; a record counts as one.
  unsigned accept_copy(Phone& phone, const Bytes& copy);
  void remove_expired_phones();

  Environment& environment_;
  Directory& directory_;
  SegmentHandler on_segment_;
  std::list<Phone> phones_;
  /// The latest time that a phone was given for its next offer.
  TimePoint last_offer_time_;
  /// One device can pose as any number of phones.
  TokenBucket offer_budget_{20ms, 100};
  std::uint16_t next_upload_id_ = 0;
  Timer expiry_timer_;
};

}  // namespace ridgecast::sharing

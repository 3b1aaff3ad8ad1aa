#include "interest/content_source.hpp"

namespace ridgecast::interest {

/// What an Interest asks about a video stream.
struct Query {
  enum class Kind : std::uint8_t {
    record,
    source_record,
    certificate,
    length,
    newest_manifest,
    packet
  };

  Kind kind;
  ndn::Name stream_name;  ///< With or without a version.
  PacketName packet;
};

namespace {

namespace type = ndn::component_type;

constexpr std::chrono::milliseconds kLengthFreshnessPeriod = 1s;

std::optional<Query> parse_query(const ndn::Interest& interest) {
  const ndn::Name name = interest.get_data_prefix();
  const ndn::Name content_name = get_content_name(name);
  const std::size_t size = content_name.size();
  if (make_metadata_name(content_name).is_prefix_of(name)) {
    const auto version = name.get_component(size + 1).to_number(type::kVersion);
    return Query{Query::Kind::record,
                 version ? make_versioned_name(content_name, *version) : content_name};
  }
  if (!name.get_component(size).to_number(type::kVersion)) return std::nullopt;
  const ndn::Name versioned_name = name.get_prefix(size + 1);
  if (const auto packet = parse_packet_name(name))
    return Query{Query::Kind::packet, versioned_name, *packet};
  if (name == make_source_name(versioned_name))
    return Query{Query::Kind::source_record, versioned_name};
  if (name == make_certificate_name(versioned_name)) {
    const StreamId stream =
        compute_stream_id(content_name, *name.get_component(size).to_number(type::kVersion));
    return Query{Query::Kind::certificate, versioned_name, {.key = {stream, 0}}};
  }
  if (name == make_length_prefix(versioned_name) && interest.can_be_prefix)
    return Query{Query::Kind::length, versioned_name};
  if (name == versioned_name && interest.can_be_prefix)
    return Query{Query::Kind::newest_manifest, versioned_name};
  return std::nullopt;
}

bool has_segment(const Stream& stream, SegmentNumber segment) {
  return stream.kind != StreamKind::prefix && !stream.cut && stream.can_serve_segment(segment);
}

unsigned get_required_layer_count(const PacketName& name) {
  return name.kind == PacketKind::manifest ? 0 : name.layer + 1;
}

}  // namespace

/// Resolves the stream of a query, then gets a record or a segment.
class ContentSource::StreamLookup final : public Lookup {
 public:
  StreamLookup(ContentSource& source, const Query& query, ndn::Name prefix, Duration timeout)
      : source_(source), kind_(query.kind), packet_(query.packet), prefix_(std::move(prefix)) {
    Directory& directory = source.context_.directory;
    if (kind_ == Query::Kind::packet) {
      source.layer_lookups_[get_layer_key()] = this;
      const auto stream = directory.find_stream(packet_.key.stream);
      if (stream && !directory.needs_revalidation(packet_.key.stream) &&
          has_segment(**stream, packet_.key.segment)) {
        fetch_segment(*stream, packet_.key.segment);
        return;
      }
    }
    step_ =
        directory.resolve_name(query.stream_name, timeout, [this](const Result<StreamPtr>& stream) {
          // The source of a cut is served under its identifier after its name has stopped
          // resolving.
          if (!stream &&
              (kind_ == Query::Kind::certificate ||
               (stream.error().code == ErrorCode::timeout && kind_ == Query::Kind::packet))) {
            if (const auto known = source_.context_.directory.find_stream(packet_.key.stream))
              return on_stream_resolved(*known);
          }
          stream ? on_stream_resolved(*stream) : finish_lookup(tl::unexpected(stream.error()));
        });
  }
  ~StreamLookup() override {
    if (kind_ == Query::Kind::packet) source_.layer_lookups_.erase(get_layer_key());
  }

  const ndn::Name& get_prefix() const override { return prefix_; }
  Result<Buffer> get_packet(const ndn::Name& name) const override {
    if (!segment_.manifest) return result_;
    return extract_packet(segment_, parse_packet_name(name).value_or(packet_));
  }

 private:
  LayerKey get_layer_key() const { return {packet_.key, get_required_layer_count(packet_)}; }

  void on_stream_resolved(const StreamPtr& stream) {
    if (stream->kind == StreamKind::prefix)
      return finish_lookup(make_error(ErrorCode::not_found, "not video"));
    if (kind_ == Query::Kind::record) return finish_lookup(stream->packet);
    if (kind_ == Query::Kind::source_record) return find_source_record(*stream);
    if (kind_ == Query::Kind::length) return find_length(*stream);
    if (kind_ == Query::Kind::certificate) {
      return finish_lookup(
          ndn::encode_digest_data({.name = make_certificate_name(stream->versioned_name),
                                   .content = stream->publisher->packet}));
    }
    if (!has_segment(*stream, packet_.key.segment)) return refuse_lookup();
    if (kind_ == Query::Kind::packet) return fetch_segment(stream, packet_.key.segment);
    if (stream->segment_count) return fetch_segment(stream, *stream->segment_count - 1);
    step_ = source_.context_.transport.find_live_edge(
        stream, kMaxRequestLifetime, [this, stream](const Result<SegmentNumber>& edge) {
          edge ? fetch_segment(stream, *edge) : refuse_lookup();
        });
  }

  void find_length(const Stream& stream) {
    if (stream.is_running_feed()) return refuse_lookup();
    finish_lookup(ndn::encode_digest_data(
        {.name = make_length_name(stream.versioned_name, *stream.segment_count,
                                  stream.is_length_estimated),
         .freshness_period = kLengthFreshnessPeriod}));
  }

  void find_source_record(const Stream& stream) {
    const StreamPtr source =
        stream.cut ? source_.context_.directory.find_stream(stream.cut->source).value_or(nullptr)
                   : nullptr;
    if (!source) return refuse_lookup();
    // The name has no revision, so its content must not change with the source's.
    finish_lookup(
        source_.context_.directory.load_first_revision(source->id).map([&](const Buffer& record) {
          return ndn::encode_digest_data(
              {.name = make_source_name(stream.versioned_name), .content = record});
        }));
  }

  void fetch_segment(const StreamPtr& stream, SegmentNumber number) {
    step_ = source_.segments_.fetch_segment(
        stream, number, get_required_layer_count(packet_), [this](Result<Segment> segment) {
          if (!segment) return finish_lookup(tl::unexpected(segment.error()));
          segment_ = std::move(*segment);
          source_.on_lookup_done_(this);
        });
  }

  /// The name belongs to a video stream, so no stock producer may answer in its place.
  void refuse_lookup() { finish_lookup(make_error(ErrorCode::no_route, "no such packet")); }

  void finish_lookup(Result<Buffer> result) {
    result_ = std::move(result);
    source_.on_lookup_done_(this);
  }

  ContentSource& source_;
  Query::Kind kind_;
  PacketName packet_;
  ndn::Name prefix_;
  OperationHandle step_;
  /// The outcome is `segment_` if that has a manifest, and otherwise `result_`.
  Segment segment_;
  Result<Buffer> result_;
};

Buffer ContentSource::find_packet(const ndn::Interest& interest) {
  Buffer packet;
  if (const auto packet_name = name_parser_.parse_name(interest.name)) {
    packet = segments_.find_packet(*packet_name);
  } else if (const auto key_id = parse_key_id(interest.get_data_prefix())) {
    if (const auto certificate = context_.trust.find_certificate(*key_id))
      packet = certificate->packet;
  }
  if (!ndn::matches_packet(interest.name, interest.can_be_prefix, packet)) return {};
  return packet;
}

LookupPtr ContentSource::start_lookup(const ndn::Interest& interest, bool has_producer) {
  if (const auto name = name_parser_.parse_name(interest.name)) {
    const auto running = layer_lookups_.find({name->key, get_required_layer_count(*name)});
    // Two names can hash to one stream identifier.
    if (running != layer_lookups_.end() &&
        running->second->get_prefix().is_prefix_of(interest.name))
      return running->second;
  }
  const auto query = interest.name.is_scoped() ? std::nullopt : parse_query(interest);
  if (!query) return nullptr;
  // With a timeout of 0, a pole or publisher that is ready answers from its own records.
  const bool is_local = has_producer && context_.identity && context_.directory.is_ready();
  return new StreamLookup(*this, *query,
                          query->kind == Query::Kind::packet
                              ? make_manifest_name(query->stream_name, query->packet.key.segment)
                              : interest.name,
                          is_local ? 0s : kMaxRequestLifetime);
}

}  // namespace ridgecast::interest

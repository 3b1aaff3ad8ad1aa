#include "interest/content_source.hpp"

namespace ridgecast::interest {

/// What an Interest asks about a video stream.
struct Query {
  enum class Kind : std::uint8_t { record, source_record, newest_manifest, packet };

  Kind kind;
  ndn::Name stream_name;  ///< With or without a version.
  PacketName packet;
};

namespace {

namespace type = ndn::component_type;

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
  if (name == versioned_name && interest.can_be_prefix)
    return Query{Query::Kind::newest_manifest, versioned_name};
  return std::nullopt;
}

bool has_segment(const Stream& stream, SegmentNumber segment) {
  return stream.kind != StreamKind::prefix && !stream.cut && stream.can_have_segment(segment);
}

unsigned get_required_layer_count(const PacketName& name) {
  return name.kind == PacketKind::manifest ? 0 : name.layer + 1;
}

}  // namespace

/// Resolves the stream of a query, then gets a record or a segment.
class ContentSource::StreamLookup final : public Lookup {
 public:
  StreamLookup(ContentSource& source, const Query& query, ndn::Name prefix)
      : source_(source), kind_(query.kind), packet_(query.packet), prefix_(std::move(prefix)) {
    Directory& directory = source.context_.directory;
    if (kind_ == Query::Kind::packet) {
      source.layer_lookups_[get_layer_key()] = this;
      const auto stream = directory.find_stream(packet_.key.stream);
      if (stream && has_segment(**stream, packet_.key.segment)) {
        fetch_segment(*stream, packet_.key.segment);
        return;
      }
    }
    step_ = directory.resolve_name(
        query.stream_name, kMaxRequestLifetime, [this](const Result<StreamPtr>& stream) {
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
    if (!has_segment(*stream, packet_.key.segment)) return refuse_lookup();
    if (kind_ == Query::Kind::packet) return fetch_segment(stream, packet_.key.segment);
    if (stream->segment_count) return fetch_segment(stream, *stream->segment_count - 1);
    step_ = source_.context_.transport.find_live_edge(
        stream, kMaxRequestLifetime, [this, stream](const Result<SegmentNumber>& edge) {
          edge ? fetch_segment(stream, *edge) : refuse_lookup();
        });
  }

  void find_source_record(const Stream& stream) {
    const StreamPtr source =
        stream.cut ? source_.context_.directory.find_stream(stream.cut->source).value_or(nullptr)
                   : nullptr;
    if (!source) return refuse_lookup();
    finish_lookup(ndn::encode_digest_data(
        {.name = make_source_name(stream.versioned_name), .content = source->packet}));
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

LookupPtr ContentSource::start_lookup(const ndn::Interest& interest) {
  if (const auto name = name_parser_.parse_name(interest.name)) {
    const auto running = layer_lookups_.find({name->key, get_required_layer_count(*name)});
    // Two names can hash to one stream identifier.
    if (running != layer_lookups_.end() &&
        running->second->get_prefix().is_prefix_of(interest.name))
      return running->second;
  }
  const auto query = interest.name.is_scoped() ? std::nullopt : parse_query(interest);
  if (!query) return nullptr;
  return new StreamLookup(*this, *query,
                          query->kind == Query::Kind::packet
                              ? make_manifest_name(query->stream_name, query->packet.key.segment)
                              : interest.name);
}

}  // namespace ridgecast::interest

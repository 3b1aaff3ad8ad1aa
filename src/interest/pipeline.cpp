#include "interest/pipeline.hpp"

#include "link/link_layer.hpp"

namespace ridgecast {
namespace interest {
namespace {

constexpr std::size_t kCacheBytes = 4 << 20;

}  // namespace

class Pipeline::Connection final : public ApplicationFace {
 public:
  Connection(Pipeline& pipeline, Application application)
      : pipeline_(pipeline), application_(application) {}
  ~Connection() override { pipeline_.on_face_closed(application_); }

  void receive_packet(ByteSpan wire) override {
    if (auto bare_interest = ndn::decode_interest(wire);
        bare_interest && wire.size() <= kMaxPacketSize) {
      return pipeline_.on_incoming_interest(application_, std::move(*bare_interest), {});
    }
    const auto frame = decode_frame(wire);
    if (!frame) return pipeline_.count_drop("drop.malformed_packet");
    pipeline_.on_incoming_frame(application_, *frame);
  }

 private:
  Pipeline& pipeline_;
  Application application_;
};

Pipeline::Pipeline(const InterestContext& context)
    : context_(context),
      faces_(context.link),
      prefixes_(context.environment.scheduler),
      rib_manager_(context_, prefixes_),
      content_(context_, std::bind_front(&Pipeline::on_lookup_done, this)),
      cache_(context.trust, kCacheBytes),
      pending_(context.environment, context.pending_limit) {
  context.directory.add_removal_listener([this](StreamId) { cache_.erase_all(); });
}

std::unique_ptr<ApplicationFace> Pipeline::open_face(FaceScope scope, PacketSender send_packet,
                                                     std::optional<std::size_t> client) {
  const Application application = faces_.add_application(scope, std::move(send_packet));
  if (client) pending_.set_client(application, *client);
  return std::make_unique<Connection>(*this, application);
}

void Pipeline::on_incoming_frame(const Endpoint& source, const Frame& frame) {
  const auto header = decode_link_header(frame);
  if (!header || frame.fragment.size() > ndn::kMaxPacketSize)
    return count_drop("drop.malformed_packet");
  if (frame.fragment.empty()) return;  // A keepalive.
  if (auto interest = ndn::decode_interest(frame.fragment)) {
    if (header->nack) return on_incoming_nack(source, *interest, *header->nack);
    if (is_for_service(source, interest->name))
      return service_->on_interest(*source.to_neighbor(), *interest);
    return on_incoming_interest(source, std::move(*interest), header->pit_token);
  }
  const auto data = ndn::decode_data(frame.fragment);
  if (!data || header->nack) return count_drop("drop.malformed_packet");
  is_for_service(source, data->name) ? service_->on_data(*data) : on_incoming_data(source, *data);
}

bool Pipeline::is_for_service(const Endpoint& source, const ndn::Name& name) const {
  const auto neighbor = source.to_neighbor();
  return neighbor && service_ && service_->prefix.is_prefix_of(name) &&
         context_.link.get_properties(neighbor->face).is_backbone;
}

void Pipeline::on_face_closed(Application application) {
  faces_.remove_application(application);
  prefixes_.remove_application(application);
  pending_.remove_endpoint(application);
}

}  // namespace interest

std::unique_ptr<InterestPlane> create_interest_plane(const InterestContext& context) {
  return std::make_unique<interest::Pipeline>(context);
}

}  // namespace ridgecast

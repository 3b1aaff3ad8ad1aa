#pragma once

#include <gtest/gtest.h>

#include "support/camera.hpp"

namespace ridgecast::test {

/// Two cameras' nodes at one end of three poles, and a phone at the other.
class FeedSite {
 protected:
  FeedSite() {
    poles.erase(poles.begin());
    mesh.set_link(spare_node, poles[0]);
    mesh.set_link(phone, poles.back());
    mesh.run_for(5s);
  }

  /// Starts a feed of `name` with a key of its own, and runs the mesh for `duration`.
  std::unique_ptr<Camera> start_camera(std::size_t node, Duration duration,
                                       std::optional<std::chrono::seconds> retention = {},
                                       std::optional<SiteTime> key_end = {}) {
    const Identity key = issue_identity(
        mesh.site,
        {.role = KeyRole::publisher, .prefix = name, .label = "camera", .not_after = key_end},
        mesh.random);
    const StreamDescription description{
        .name = name, .kind = StreamKind::live, .layer_kbps = {300, 450, 750, 1500}};
    auto camera =
        std::make_unique<Camera>(mesh, mesh.get_node(node)
                                           .get_producer()
                                           ->start_publication({description, key, retention})
                                           .value());
    mesh.run_for(duration);
    return camera;
  }

  StreamPtr get_head() { return mesh.resolve_name(poles[0], name.to_uri()).value(); }

  void publish_site_record(const Buffer& record) {
    ASSERT_TRUE(mesh.get_node(poles[0]).get_directory().publish_record(record, {}));
    mesh.run_for(1s);
  }

  /// With `kept_count`, it keeps that many segments of the running revision `stream`.
  void revoke_key(const Stream& stream, std::optional<SegmentNumber> kept_count = {}) {
    Revocation revocation{.key_id = stream.publisher->public_key.get_id(), .generation = 1};
    if (kept_count)
      revocation.kept_records = {{directory::get_fingerprint(stream.packet), *kept_count}};
    publish_site_record(*sign_revocation(revocation, mesh.site));
  }

  /// Adds `count` poles to the site, kills them, and returns them.
  std::vector<std::size_t> kill_extra_poles(std::size_t count) {
    std::vector<std::size_t> extra_poles;
    while (extra_poles.size() < count) {
      extra_poles.push_back(mesh.add_node(NodeRole::relay));
      mesh.set_link(extra_poles.back(), poles[1]);
    }
    mesh.run_for(15s);
    for (const std::size_t pole : extra_poles) mesh.kill_node(pole);
    return extra_poles;
  }

  /// Restarts the node of `camera`, which then signs the length that the poles report.
  void interrupt_feed(std::unique_ptr<Camera>& camera) {
    camera.reset();
    mesh.kill_node(main_node);
    mesh.start_node(main_node);
  }

  /// Sets the loss of the link through which the phone, or else the last pole, reaches the site.
  void set_viewer_loss(bool is_phone, double loss_ratio) {
    mesh.set_link(is_phone ? phone : poles[1], poles.back(), loss_ratio);
  }

  const ndn::Name name = *ndn::Name::parse_uri("/site/video");
  TestMesh mesh;
  std::vector<std::size_t> poles = mesh.add_chain(3);
  std::size_t main_node = poles.front();
  std::size_t spare_node = mesh.add_node(NodeRole::publisher);
  std::size_t phone = mesh.add_node(NodeRole::phone);
};

}  // namespace ridgecast::test

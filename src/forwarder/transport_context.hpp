#pragma once

#include "content/segment_archive.hpp"
#include "directory/directory.hpp"
#include "forwarder/transport_config.hpp"

namespace ridgecast {

class LinkLayer;
namespace cell {
class Cell;
}

/// The parts of a node on which a transport is built.
struct TransportContext {
  TransportConfig config;
  Environment& environment;
  LinkLayer& link;
  Router& router;
  Directory& directory;
  SegmentArchive& archive;
  /// Null unless the node is a pole with an access radio.
  cell::Cell* cell = nullptr;
};

}  // namespace ridgecast

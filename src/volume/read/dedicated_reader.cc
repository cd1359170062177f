#include "volume/read/dedicated_reader.h"

namespace tusker::volume {

void DedicatedReader::SetTargets(ReadTargets targets) {
  GetLoop().Post(lifetime_.Guard([this, targets = std::move(targets)] { UpdateConnections(targets); }));
}

void DedicatedReader::UpdateConnections(const ReadTargets& targets) {
  connections_.SetTargets(targets);
  reader_.SetLinks(connections_.GetLinks());
}

void DedicatedReader::Close() {
  lifetime_.End();
  reader_.Close();
  UpdateConnections({});
}

}  // namespace tusker::volume

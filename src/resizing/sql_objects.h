// The tables and functions through which SQL sees resizing.
#pragma once

namespace tusker::sql {
class VirtualTableRegistry;
}

namespace tusker::resizing {

class SizeController;

// Functions are process-wide, so they use the controller of the latest call.
void RegisterResizingObjects(SizeController& controller, sql::VirtualTableRegistry& registry);

}  // namespace tusker::resizing

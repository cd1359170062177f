// The tables and functions through which SQL sees resizing.
#pragma once

namespace tusker::sql {
class VirtualTableRegistry;
}

namespace tusker::resizing {

class SizeController;

// Functions are process-wide, so they use the controller of the latest call.
void RegisterResizingObjects(SizeController& controller, sql::VirtualTableRegistry& registry);
// Only the views. A replica passes null: it reads no system view, but must resolve names as its writer does.
void RegisterResizingTables(SizeController* controller, sql::VirtualTableRegistry& registry);

}  // namespace tusker::resizing

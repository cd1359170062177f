require "active_record"

ActiveRecord::Base.establish_connection(ENV.fetch("DATABASE_URL"))
ActiveRecord::Migration.verbose = false

class CreateTables < ActiveRecord::Migration[6.1]
  def change
    enable_extension "pgcrypto"
    enable_extension "pg_trgm"
    create_table :events, id: :uuid, comment: "Shows" do |t|
      t.string :title, null: false, limit: 80, index: { using: :gin, opclass: :gin_trgm_ops }
      t.jsonb :settings, default: {}, index: { using: :gin }
      t.string :tags, array: true, default: []
      t.string :state, default: "draft"
      t.interval :duration
      t.integer :lock_version, default: 0
      t.timestamps
    end
    create_table :seats do |t|
      t.references :event, type: :uuid, foreign_key: { on_delete: :cascade }
      t.integer :number
      t.decimal :price, precision: 8, scale: 2, default: -1
      t.boolean :is_sold, default: false
      t.index %i[event_id number], unique: true, order: { number: :desc }
      t.check_constraint "number >= 0", name: "number_is_valid"
    end
    add_index :events, :created_at, using: :brin
  end
end

class Event < ActiveRecord::Base
  has_many :seats
end

class Seat < ActiveRecord::Base
  belongs_to :event
end

def migrate(direction)
  ActiveRecord::Migrator.new(direction, [CreateTables.new("CreateTables", 1)], ActiveRecord::SchemaMigration).migrate
end

migrate(:up)
ActiveRecord::SchemaDumper.dump
event = Event.create!(title: "Fête", duration: 90.minutes, tags: %w[a b])
Seat.insert_all((1..5).map { |number| { event_id: event.id, number: number, price: number } })
Event.transaction do
  event.seats.lock("FOR UPDATE SKIP LOCKED").order(:number).first.update!(is_sold: true)
  Event.transaction(requires_new: true) { event.seats.create!(number: 1) }
rescue ActiveRecord::RecordNotUnique
  event.update!(settings: { "limit" => 4 })
end
p Event.find(event.id).slice(:title, :duration, :tags, :settings, :lock_version)
p Seat.joins(:event).where("title ILIKE ?", "FÊTE").group(:is_sold).order(:is_sold).sum(:price)
Event.connection.execute("ALTER TABLE events ADD COLUMN venue text")
p Event.find(event.id).title
Event.connection.reset_pk_sequence!("seats")
migrate(:down)
p Event.connection.tables.sort, Event.connection.extensions

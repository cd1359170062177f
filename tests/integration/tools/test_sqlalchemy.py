"""SQLAlchemy creates, uses and reflects a schema."""

import datetime
import decimal
import enum

import pytest
import sqlalchemy
from sqlalchemy import Column, ForeignKey, Index, func, orm
from sqlalchemy.dialects import postgresql as dialect

Base = orm.declarative_base()


class SeatState(enum.Enum):
    FREE = 1
    SOLD = 2


class Event(Base):
    __tablename__ = "event"
    __table_args__ = {"comment": "What is on sale"}
    id = Column(sqlalchemy.Integer, primary_key=True)
    slug = Column(sqlalchemy.String(40), nullable=False, unique=True, comment="For URLs")
    starts_at = Column(sqlalchemy.DateTime(timezone=True), server_default=func.now())
    tags = Column(dialect.ARRAY(sqlalchemy.Text))
    settings = Column(dialect.JSONB)
    seats = orm.relationship("Seat", back_populates="event", passive_deletes="all")


class Seat(Base):
    __tablename__ = "seat"
    __table_args__ = (
        sqlalchemy.CheckConstraint("number > 0", name="positive_number"),
        sqlalchemy.UniqueConstraint("event_id", "number"),
        Index(
            "seat_by_price",
            "event_id",
            sqlalchemy.desc("price"),
            postgresql_where=sqlalchemy.text("number > 1"),
        ),
    )
    id = Column(sqlalchemy.BigInteger, sqlalchemy.Identity(start=10), primary_key=True)
    event_id = Column(ForeignKey("event.id", ondelete="CASCADE"), nullable=False)
    number = Column(sqlalchemy.Integer)
    price = Column(sqlalchemy.Numeric(8, 2))
    state = Column(sqlalchemy.Enum(SeatState), server_default="FREE")
    event = orm.relationship(Event, back_populates="seats")


@pytest.fixture
def create_engine():
    """Connects to a URL, and creates the tables there."""
    engines = []

    def create(url):
        engines.append(sqlalchemy.create_engine(url, future=True))
        Base.metadata.create_all(engines[-1])
        return engines[-1]

    yield create
    for engine in engines:
        Base.metadata.drop_all(engine)
        engine.dispose()


def reflect_schema(engine):
    inspector = sqlalchemy.inspect(engine)
    getters = [
        inspector.get_columns,
        inspector.get_pk_constraint,
        inspector.get_foreign_keys,
        inspector.get_indexes,
        inspector.get_unique_constraints,
        inspector.get_check_constraints,
        inspector.get_table_comment,
    ]
    description = {
        (table, getter.__name__): repr(getter(table))
        for table in inspector.get_table_names()
        for getter in getters
    }
    names = sorted(inspector.get_sequence_names()), inspector.get_schema_names()
    return {**description, "enums": inspector.get_enums(), "names": names}


def test_reflection_matches_postgresql(database_url, reference_url, create_engine):
    assert reflect_schema(create_engine(database_url)) == reflect_schema(create_engine(reference_url))


def test_session_sells_a_seat(database_url, create_engine):
    starts_at = datetime.datetime(2027, 5, 1, 19, tzinfo=datetime.timezone.utc)
    with orm.Session(create_engine(database_url)) as session:
        seats = [Seat(number=number, price=decimal.Decimal("12.50") * number) for number in range(1, 6)]
        session.add(
            Event(slug="gala", starts_at=starts_at, tags=["music"], settings={"limit": 4}, seats=seats)
        )
        session.commit()

        seat = (
            session.query(Seat)
            .join(Event)
            .filter(Seat.state == SeatState.FREE, Event.tags.any("music"))
            .order_by(Seat.price.desc())
            .with_for_update(skip_locked=True, of=Seat)
            .first()
        )
        seat.state = SeatState.SOLD
        session.commit()
        assert (seat.id, seat.number, seat.event.starts_at) == (14, 5, starts_at)

        upsert = dialect.insert(Event).values(slug="gala", settings={"limit": 6})
        session.execute(
            upsert.on_conflict_do_update(index_elements=["slug"], set_={"settings": upsert.excluded.settings})
        )
        totals = (
            session.query(Seat.state, func.sum(Seat.price))
            .join(Event)
            .filter(Event.settings["limit"].as_integer() == 6)
            .group_by(Seat.state)
            .order_by(Seat.state)
            .all()
        )
        assert totals == [(SeatState.FREE, 125), (SeatState.SOLD, decimal.Decimal("62.50"))]

        session.delete(seat.event)
        session.commit()
        assert session.query(Seat).count() == 0

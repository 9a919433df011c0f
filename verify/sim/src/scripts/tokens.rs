//! What a wrong clock does to S3 keys and links.

use pactfs_types::coordinator::{Request, Response};
use pactfs_types::tokens::{self, Scope, TokenId};

use super::*;

const DAY_MS: u64 = 24 * 3600 * 1000;

async fn add(user: &Client, id: u64, days: u64) -> Result<(), ErrorKind> {
    let request = tokens::Request::Add { id: TokenId(id), scope: Scope::S3, lasts_ms: days * DAY_MS };
    user.request(&Request::Tokens(request)).await.map(drop).map_err(|error| error.kind)
}

async fn good_ones(user: &Client) -> Vec<u64> {
    let answer = user.request(&Request::Tokens(tokens::Request::List)).await.unwrap();
    let Response::Tokens(tokens::Response::Tokens(listed)) = answer else { panic!("{answer:?}") };
    listed.iter().map(|it| it.token.id.0).collect()
}

fn set_clocks_ahead(world: &World, days: u64) {
    for namenode in world.all(Role::Namenode) {
        namenode.environment.wall_clock_error_ms.store((days * DAY_MS) as i64, Relaxed);
    }
}

#[test]
fn a_key_that_is_made_while_the_clock_is_far_ahead_takes_no_other_away() {
    play_adjusted(
        1,
        |_| (),
        |world| async move {
            let user = world.client(Role::User);
            add(&user, 1, 30).await.unwrap();
            set_clocks_ahead(&world, 400);
            add(&user, 2, 30).await.unwrap();
            set_clocks_ahead(&world, 0);
            assert_eq!(good_ones(&user).await, [1, 2]);
        },
    );
}

#[test]
fn at_the_limit_a_new_key_takes_the_place_of_the_first_to_have_ended() {
    play_adjusted(
        1,
        |_| (),
        |world| async move {
            let user = world.client(Role::User);
            for id in 1..=1000 {
                add(&user, id, if id == 500 { 1 } else { 30 }).await.unwrap();
            }
            assert_eq!(add(&user, 1001, 30).await, Err(ErrorKind::NoSpace));
            set_clocks_ahead(&world, 400);
            add(&user, 1001, 30).await.unwrap();
            set_clocks_ahead(&world, 0);
            assert_eq!(good_ones(&user).await, Vec::from_iter((1..=1001).filter(|&id| id != 500)));
        },
    );
}
